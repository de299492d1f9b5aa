package dev.freezeframe.api.cluster;

/** Whether a quorum has confirmed that the answering replica leads. */
public record LeadershipStatus(boolean leader) {}
