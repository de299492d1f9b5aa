package dev.freezeframe.api.inspection;

import org.jspecify.annotations.Nullable;

/** The counters of one channel. A counter is null if it depends on an unavailable part. */
public record ChannelInfo(
    String sender,
    int senderAttempt,
    String receiver,
    int receiverAttempt,
    @Nullable Long sent,
    @Nullable Long received,
    @Nullable Long inFlight) {}
