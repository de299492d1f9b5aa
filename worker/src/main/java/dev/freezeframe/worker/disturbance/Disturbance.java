package dev.freezeframe.worker.disturbance;

/**
 * How stops can have changed what a command did.
 *
 * @param message names the length of the stops, the process and the mechanism
 * @param affectsSuccess false if the stops were short enough to leave only a failure in doubt
 */
public record Disturbance(String message, boolean affectsSuccess) {}
