package dev.freezeframe.api.cluster;

import java.util.List;

/** The tokens of a cluster, sorted by name. */
public record TokenList(List<TokenInfo> tokens) {}
