package dev.freezeframe.api.inspection;

/** A message in flight. */
public record MessageInfo(int senderAttempt, long sequence, String payloadBase64) {}
