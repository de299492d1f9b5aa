package dev.freezeframe.api.run;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.freezeframe.api.breakpoint.BreakpointInfo;
import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.task.TaskStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The status of a run, which is also the reply to every command.
 *
 * @param lostTasks the tasks of a paused run that are known to be dead
 * @param unreachableWorkers the workers of a paused run that do not answer
 * @param blockedCalls the calls of frozen tasks that have yet to return
 * @param cutReplicated whether the run is paused and all of its cut has two copies
 * @param resumeTime when a timed pause ends, unless a new leader counts its time afresh
 * @param taskCounts has an entry for every state
 * @param open whether tasks can be appended, so that the run does not end until it is closed
 * @param elapsedMs the time that the run has been running, paused time excluded
 * @param lastEvent what began the current epoch
 * @param freezeTiming present if the current leader completed the freeze of the current epoch
 * @param commandEpoch in the reply to a command, the epoch that the command was given
 * @param restart in the reply to a restart
 * @param repeated in the reply to a submission, whether its idempotency key had already created the
 *     run
 */
public record RunStatus(
    String run,
    String name,
    long epoch,
    RunState state,
    List<MissingTask> missingTasks,
    List<LostTask> lostTasks,
    List<UnreachableWorker> unreachableWorkers,
    List<BlockedCall> blockedCalls,
    boolean cutReplicated,
    List<Hit> breakpointHits,
    @Nullable String pausedBy,
    @Nullable String pauseReason,
    @Nullable Long pauseTtlMs,
    @Nullable Instant resumeTime,
    @Nullable String steppingTask,
    List<Failure> failures,
    List<AppliedOverride> overrides,
    List<ExtraRetries> extraRetries,
    Map<TaskStatus, Integer> taskCounts,
    List<BreakpointInfo> breakpoints,
    String submittedBy,
    Instant submitTime,
    OnFailure onFailure,
    boolean open,
    long elapsedMs,
    HistoryEntry lastEvent,
    @Nullable FreezeTimingInfo freezeTiming,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long commandEpoch,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RestartResult restart,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean repeated) {

  /** A live attempt that has not acknowledged the current epoch. */
  public record MissingTask(String task, int attempt, String worker, String reason) {}

  /** A call in which a frozen thread sleeps uninterruptibly. It can still change files. */
  public record BlockedCall(String task, int attempt, String worker, String call) {}

  /** An attempt that is known to be dead. The task runs again after a resume. */
  public record LostTask(String task, int attempt, String worker) {}

  /** A worker whose {@code taskCount} live tasks can be neither stepped nor entered. */
  public record UnreachableWorker(String worker, int taskCount) {}

  /**
   * A task that is held at a breakpoint. The components from {@code cause} on are present once its
   * command has ended.
   *
   * @param breakpoints the IDs of the breakpoints that matched
   * @param conditionError why conditions could not be evaluated, which counts as a match
   */
  public record Hit(
      String task,
      int attempt,
      String at,
      List<Integer> breakpoints,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String conditionError,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Signal signal,
      @Nullable String cause,
      @Nullable Integer exitCode,
      @Nullable String message,
      @Nullable String logTail) {}

  /** The signal that is about to end the process {@code pid}. */
  public record Signal(String name, int pid, String program) {}

  /** A task that has failed and has no retries left. */
  public record Failure(
      String task,
      int attempt,
      String cause,
      @Nullable Integer exitCode,
      String message,
      String logTail) {}

  /**
   * What restarts have changed: the command or environment of a task, or one source file.
   *
   * @param submittedCommand what {@code command} has replaced
   * @param submittedEnv the values that {@code env} has replaced
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record AppliedOverride(
      @Nullable String task,
      @Nullable String command,
      @Nullable Map<String, String> env,
      @Nullable String submittedCommand,
      @Nullable Map<String, String> submittedEnv,
      @Nullable String source,
      @Nullable String sha256) {}

  /** How often a task ran again because an attempt was disturbed, and the last such reason. */
  public record ExtraRetries(String task, int count, @Nullable String reason) {}

  /** Omits the hits of lost tasks, which nothing holds any more. */
  public List<Hit> listLiveHits() {
    Set<String> lostNames = lostTasks.stream().map(LostTask::task).collect(Collectors.toSet());
    return breakpointHits.stream().filter(hit -> !lostNames.contains(hit.task())).toList();
  }

  public int countTasks(TaskStatus taskStatus) {
    return taskCounts.getOrDefault(taskStatus, 0);
  }

  public int countAllTasks() {
    return taskCounts.values().stream().mapToInt(Integer::intValue).sum();
  }
}
