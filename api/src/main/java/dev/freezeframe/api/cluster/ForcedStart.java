package dev.freezeframe.api.cluster;

/**
 * The result of overriding a replica's start-up wait.
 *
 * @param wasWaiting false if the request had no effect
 */
public record ForcedStart(String replica, boolean wasWaiting) {}
