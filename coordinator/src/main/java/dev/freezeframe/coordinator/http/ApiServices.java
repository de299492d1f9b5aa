package dev.freezeframe.coordinator.http;

import dev.freezeframe.coordinator.control.CoordinatorService;

/** The parts of a coordinator node that the server and its routes share. */
public record ApiServices(
    CoordinatorService coordinator, ReplicaDirectory replicas, Authenticator authenticator) {}
