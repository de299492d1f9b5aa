package dev.freezeframe.api.cluster;

/** A user's token, without the secret. */
public record TokenInfo(String name, UserRole role, boolean revoked) {}
