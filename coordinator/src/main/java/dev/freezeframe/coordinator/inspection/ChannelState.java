package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.api.inspection.ChannelInfo;
import dev.freezeframe.api.inspection.MessageRange;
import java.util.Optional;

/** One channel in a cut. A counter is empty if its side's part is unavailable. */
record ChannelState(
    int sender,
    int senderAttempt,
    int receiver,
    Optional<Long> sentCount,
    Optional<Long> receivedCount,
    Optional<Long> unrepeatedCount) {
  /** Live counters are read at different instants, so their difference can be negative. */
  Optional<Long> getInFlightCount() {
    return sentCount.flatMap(sent -> receivedCount.map(received -> Math.max(0, sent - received)));
  }

  /** Returns what a restart undoes if it supersedes the sender, or else only the receiver. */
  Optional<MessageRange> findRestartRange(RunCut cut, boolean senderSuperseded) {
    return (senderSuperseded ? sentCount : receivedCount)
        .filter(count -> count > 0)
        .map(
            count ->
                new MessageRange(
                    cut.getTaskName(sender),
                    senderAttempt,
                    cut.getTaskName(receiver),
                    1,
                    count,
                    senderSuperseded
                        ? MessageRange.Action.DISCARDED
                        : MessageRange.Action.REPLAYED));
  }

  ChannelInfo toInfo(RunCut cut) {
    return new ChannelInfo(
        cut.getTaskName(sender),
        senderAttempt,
        cut.getTaskName(receiver),
        cut.getAttempt(receiver).getNumber(),
        sentCount.orElse(null),
        receivedCount.orElse(null),
        getInFlightCount().orElse(null),
        unrepeatedCount.orElse(null));
  }
}
