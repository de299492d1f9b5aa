package dev.freezeframe.api.cluster;

/**
 * Registers a token. The client generates the secret and sends its hash, so the request can be
 * retried.
 *
 * @param sha256 in hexadecimal
 * @param replace whether an unrevoked token of the same name may be replaced
 */
public record TokenRequest(UserRole role, String sha256, boolean replace) {}
