package dev.freezeframe.api.inspection;

import org.jspecify.annotations.Nullable;

/** The counters of one channel. A counter is null if its attempt is unavailable or was stopped. */
public record ChannelInfo(
    String sender,
    int senderAttempt,
    String receiver,
    int receiverAttempt,
    @Nullable Long sent,
    @Nullable Long received,
    @Nullable Long inFlight) {}
