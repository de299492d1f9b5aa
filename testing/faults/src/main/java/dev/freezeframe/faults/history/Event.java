package dev.freezeframe.faults.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.freezeframe.api.cluster.DrainStatus;
import dev.freezeframe.api.inspection.ChannelInfo;
import dev.freezeframe.api.inspection.ChannelList;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.task.TaskExplanation.Decision;
import dev.freezeframe.api.task.TaskInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One line of the driver's record. An interval lasts from a request's first try to its reply. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** An event that belongs to one run. */
  sealed interface OfRun extends Event {
    String run();
  }

  /**
   * One process of an attempt, as procfs has shown it.
   *
   * @param time from a lower bound of the process's creation and of the command's start, to an
   *     upper bound of when the process was reaped
   */
  record ProcessLifetime(String run, Attempt attempt, Interval time) implements OfRun {}

  /** An event of a run with deterministic tasks, which write no records of their own. */
  sealed interface OfReuse extends Event {}

  /** The tasks with listed artifacts, while a breakpoint held the restarted ancestor of all. */
  record StaleListing(String run, List<String> tasks) implements OfReuse {}

  /** The {@code value} in a task's output, and what {@code explain} said about the task. */
  record ComputedOutput(String task, int divisor, String value, Decision decision) {}

  /** A download after the acknowledgement of the source that contains {@code sourceValue}. */
  record ReuseDownload(
      String run, boolean ninja, int sourceValue, int minOutputCount, List<ComputedOutput> outputs)
      implements OfReuse {}

  /** The tasks that kept their result, or took one from the cache, despite --rerun-consumers. */
  record ForcedRerun(String run, List<String> reusedTasks) implements OfReuse {}

  /**
   * A consumer that was frozen when its producer was restarted.
   *
   * @param printedBytes what it printed between the restart and the producer's next success
   * @param continued whether the frozen attempt wrote {@code output}
   */
  record SuspendedConsumer(
      String run, long printedBytes, boolean continued, String output, String expectedOutput)
      implements OfReuse {}

  /** The leader was killed after some and before other tasks of a run got {@code decision}. */
  record InterruptedReuse(String run, Decision decision) implements OfReuse {}

  /** An event of a run in which the ancestor of frozen tasks, or its manifest, is replaced. */
  sealed interface OfFrozenRestart extends Event {}

  /**
   * An attempt that was frozen before the restart.
   *
   * @param time from a listing that showed it frozen until the request of the last one in which the
   *     restarted task had not succeeded
   * @param suspended whether the restart's reply named it as stale
   */
  record FrozenConsumer(
      String run, Attempt attempt, Interval time, boolean suspended, boolean inputChanged)
      implements OfFrozenRestart {}

  /** The final contents of the outputs, and those of a clean build, by path. */
  record FinalOutputs(String run, Map<String, String> actual, Map<String, String> expected)
      implements OfFrozenRestart {}

  /**
   * The end of a build with one breakpoint, and one restart that replaced its manifest's input.
   *
   * @param commands what began each epoch
   * @param runCount the number of runs that the build created
   * @param endedPause whether the run was seen unpaused after the merge and before any resume
   */
  record ManifestMerge(String run, List<String> commands, long runCount, boolean endedPause)
      implements OfFrozenRestart {}

  /** A task listing in which {@code consumer} had started, and {@code producer} not succeeded. */
  record EarlyStart(String run, Attempt consumer, Attempt producer, boolean consumerSucceeded)
      implements OfRun {}

  /**
   * A time in which the tasks of a machine may have been lost.
   *
   * @param isPartition whether the fault is known to affect only the network, and to stall no node
   */
  record Outage(String machine, Interval time, boolean isPartition) implements Event {
    public Outage(String machine, Interval time) {
      this(machine, time, false);
    }
  }

  /** A time in which a machine's worker and tasks have had a small share of the time. */
  record Slowdown(String machine, Interval time) implements Event {}

  /** A time in which other programs of the host may have starved any worker. */
  record HostLoad(Interval time) implements Event {}

  /** An attempt that the final task listing has named as moved or duplicated. */
  record LateAttempt(
      String run, Attempt attempt, TaskInfo.LateAttempt.Outcome outcome, String machine)
      implements OfRun {}

  /** A time in which no leader may have renewed leases or delivered commands. */
  record CoordinatorOutage(Interval time) implements Event {}

  /** A time in which the disk of a machine may have been wiped or rolled back. */
  record DiskLoss(String machine, Interval time) implements Event {}

  /** A time in which every blob on the disk of a machine was overwritten. */
  record BlobCorruption(String machine, Interval time) implements Event {}

  /**
   * The last status of a drain.
   *
   * @param requestMs when that status was requested
   * @param time from its reply until the request to undo the drain
   */
  record Drain(String machine, DrainStatus.State state, long requestMs, Interval time)
      implements Event {}

  /** The IDs of all runs of the cluster. */
  record RunListing(Interval time, Set<String> runs) implements Event {}

  /** An acknowledged submission, with all tasks that the run will get. */
  record Submission(String run, Interval time, long tickMs, RunKind kind, List<TaskSpec> tasks)
      implements OfRun {
    public boolean ninja() {
      return kind == RunKind.NINJA;
    }
  }

  /** The reply to an append, or to its repetition. */
  record AppendReply(String run, String task, int index) implements OfRun {}

  /**
   * A gdb that was started in {@code attempt}.
   *
   * @param stopCount how often it reported that the process had reached its catchpoint
   * @param wasInterrupted whether the driver or a fault ended the session before gdb had exited
   */
  record GdbSession(
      String run, Attempt attempt, Interval time, long stopCount, boolean wasInterrupted)
      implements OfRun {}

  /** A status, whether it was requested or came in the reply to a command. */
  record StatusReply(
      String run,
      Interval time,
      long epoch,
      RunState state,
      Set<Attempt> missing,
      Set<Attempt> lost,
      int succeededCount)
      implements OfRun {}

  /** A status said that stops had disturbed {@code count} attempts of a task, and how the last. */
  record DisturbanceReport(String run, String task, int count, String reason) implements OfRun {}

  /** The attempts that were assigned to a worker just after its disk had been full. */
  record FullDiskExposure(String run, Set<Attempt> attempts) implements OfRun {}

  /** The commands that begin an epoch. */
  enum CommandKind {
    PAUSE,
    RESUME,
    RESTART,
    STEP
  }

  /** How a command ended. Only a restart can be {@code PENDING}. */
  enum Outcome {
    ACKNOWLEDGED,
    PENDING,
    STALE,
    REFUSED,
    UNKNOWN
  }

  /** A command, which may be sent several times. {@code task} is empty for a pause or resume. */
  record EpochCommand(CommandKind kind, String id, long expectedEpoch, String task) {}

  /**
   * The reply to a command.
   *
   * @param epoch the epoch that an accepted command was given, the current one if it was stale, and
   *     otherwise the expected one
   * @param staleTasks the tasks among {@code superseded} whose result may be restored
   */
  record CommandReply(
      String run,
      Interval time,
      EpochCommand command,
      Outcome outcome,
      long epoch,
      List<Attempt> superseded,
      Set<String> staleTasks)
      implements OfRun {
    public boolean isAccepted() {
      return outcome == Outcome.ACKNOWLEDGED || outcome == Outcome.PENDING;
    }
  }

  /** The channel counters of a paused run. */
  record CutReply(String run, ChannelList cut) implements OfRun {}

  /** Messages with consecutive sequence numbers, according to their payloads. */
  record PayloadRange(Stamp sender, long firstSequence, long lastSequence) {}

  /** All messages in flight on one channel of a cut. */
  record QueueReply(String run, long epoch, ChannelInfo channel, List<PayloadRange> payloads)
      implements OfRun {}

  /** The output of an attempt. */
  record Artifact(Attempt attempt, String digest) {}

  /** Artifacts that were listed as saved, or downloaded. */
  record ArtifactReply(String run, Interval time, List<Artifact> artifacts) implements OfRun {}

  /** The log of a task's final attempt. */
  record LogReply(String run, String task, String text) implements OfRun {}

  /** The machines that hold the output of an attempt. */
  record Holders(Attempt attempt, Set<String> machines) {}

  /** Where a listing located the saved artifacts. */
  record HolderReply(String run, Interval time, List<Holders> holders) implements OfRun {}

  /**
   * The undeclared copies of outputs that {@code freezeframe ninja} left in the build directory.
   *
   * @param withheld those that it put in its state directory instead
   */
  record UndeclaredOutputs(String run, List<Artifact> published, List<Artifact> withheld)
      implements OfRun {}

  /** The reply to {@code delete}. */
  record DeletionReply(String run, Interval time, boolean accepted) implements OfRun {}

  /**
   * The effect of deleting a run on an otherwise idle cluster.
   *
   * @param artifacts all outputs, as downloaded just before the deletion
   * @param minStoredBytes a lower bound on the size of all their copies
   * @param freedBytes by how much the workers' blob stores shrank
   */
  record BlobCollection(String run, List<Artifact> artifacts, long minStoredBytes, long freedBytes)
      implements OfRun {}

  /**
   * The end of a run that succeeded.
   *
   * @param commandsByEpoch what began each epoch, according to the cluster
   * @param runCount the number of runs that the submission created
   * @param artifacts all outputs, as downloaded
   */
  record Completion(
      String run,
      Interval time,
      Map<Long, String> commandsByEpoch,
      long runCount,
      List<Artifact> artifacts)
      implements OfRun {}
}
