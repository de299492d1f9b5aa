package dev.freezeframe.api.cluster;

import java.util.List;

/** The base URLs of the replicas after a membership change, as {@code client.json} lists them. */
public record ReplicaEndpoints(List<String> endpoints) {}
