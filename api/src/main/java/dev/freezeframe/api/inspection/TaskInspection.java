package dev.freezeframe.api.inspection;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.freezeframe.api.task.TaskStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The current attempt of one task.
 *
 * @param stage not_started, executing or exited; null if the attempt's worker did not answer
 * @param live whether the values were read while the task could run, instead of from a cut
 * @param complete false if the processes, variables and counters could not be read
 * @param fromCopy whether the values come from a copy of the cut, because the attempt's worker did
 *     not supply them. A copy has no processes.
 * @param waitingCalls the blocking calls that the task is in: connect, receive or safepoint:LABEL
 * @param sent the number of messages sent, by receiver
 * @param received the number of messages received, by sender; senders with none are omitted
 */
public record TaskInspection(
    String task,
    int attempt,
    TaskStatus state,
    @Nullable String worker,
    long epoch,
    boolean live,
    boolean complete,
    boolean fromCopy,
    @Nullable String stage,
    String command,
    Map<String, String> env,
    List<Handle> inputs,
    List<Handle> outputs,
    List<ProcessInfo> processes,
    @JsonDeserialize(contentUsing = VariableDeserializer.class) Map<String, JsonNode> variables,
    List<String> waitingCalls,
    Map<String, Long> sent,
    Map<String, Long> received) {
  /**
   * An input or output.
   *
   * @param task the producer, or null for a source
   * @param sha256 null until it is saved, and for a symbolic link or a path inside an output
   */
  public record Handle(
      String path,
      @Nullable String task,
      @Nullable Integer attempt,
      @Nullable String sha256,
      @Nullable Long size) {}

  /** A process, with the state letter that {@code ps} shows. */
  public record ProcessInfo(int pid, int parentPid, String state, String command) {}
}
