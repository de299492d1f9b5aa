package dev.freezeframe.client.core;

import dev.freezeframe.api.inspection.ChannelInfo;
import dev.freezeframe.api.inspection.MessageInfo;
import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.api.inspection.UnavailablePart;
import dev.freezeframe.api.run.RunHistory;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.storage.LogPage;
import dev.freezeframe.api.task.MergedBacktrace;
import dev.freezeframe.api.task.TaskList;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The content of a core file. */
public record CoreDump(Details details, Cut cut) {
  /**
   * What is saved besides the cut.
   *
   * @param stacks with gdb's unmerged backtraces
   * @param functionStacks with the faster ones, which {@code backtrace --all} merges
   * @param logTails by task, for the live and the failed ones
   */
  public record Details(
      Instant saveTime,
      RunStatus status,
      RunHistory history,
      TaskList tasks,
      MergedBacktrace stacks,
      @Nullable MergedBacktrace functionStacks,
      Map<String, LogTail> logTails) {}

  /** The end of a log, or why it could not be read. */
  public record LogTail(@Nullable LogPage page, @Nullable String error) {}

  /** The reply of {@code GET /snapshot}. */
  public record Cut(
      long epoch,
      List<TaskInspection> tasks,
      List<Channel> channels,
      List<UnavailablePart> unavailable,
      boolean complete) {}

  /** A {@link ChannelInfo} with the messages in flight. */
  public record Channel(
      String sender,
      int senderAttempt,
      String receiver,
      int receiverAttempt,
      @Nullable Long sent,
      @Nullable Long received,
      @Nullable Long inFlight,
      @Nullable Long unrepeated,
      List<MessageInfo> messages) {
    public ChannelInfo toInfo() {
      return new ChannelInfo(
          sender, senderAttempt, receiver, receiverAttempt, sent, received, inFlight, unrepeated);
    }
  }
}
