package dev.freezeframe.api.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** A user's token, without the secret. */
public record TokenInfo(
    String name,
    UserRole role,
    boolean revoked,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Quota quota) {}
