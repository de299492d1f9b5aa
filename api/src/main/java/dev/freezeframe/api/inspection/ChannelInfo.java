package dev.freezeframe.api.inspection;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The counters of one channel. A counter is null if its attempt is unavailable or was stopped.
 *
 * @param unrepeated how many of the {@code sent} messages only an earlier attempt has sent; null
 *     unless the receiver awaits a replay
 */
public record ChannelInfo(
    String sender,
    int senderAttempt,
    String receiver,
    int receiverAttempt,
    @Nullable Long sent,
    @Nullable Long received,
    @Nullable Long inFlight,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long unrepeated) {}
