package dev.freezeframe.api.cluster;

import java.util.List;

/** The replicas of a cluster, followed by its workers. */
public record NodeList(List<NodeInfo> nodes) {}
