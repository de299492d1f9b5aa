package dev.freezeframe.api.cluster;

/** A coordinator replica's node ID and advertised addresses. */
public record ReplicaAddress(String id, String host, int nodePort, int httpsPort) {}
