package dev.freezeframe.api.profile;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a run's work was spread over the machines. Times count from the submission, paused time
 * excluded.
 *
 * @param phases groups of tasks with similar IDs, in the order in which half of the machines were
 *     done
 * @param usage until 90% of the machines were done, or null if no worker has samples of that time
 * @param lastMachines up to ten of those that were done later, the last one first
 */
public record MachineProfile(
    String run,
    long durationMs,
    List<Phase> phases,
    Phase total,
    @Nullable Usage usage,
    List<LateMachine> lastMachines) {

  /**
   * A machine is done when its last attempt of the phase has ended. The last three are per attempt.
   */
  public record Phase(
      String name,
      int attemptCount,
      int machineCount,
      long halfDoneMs,
      long ninetyPercentDoneMs,
      long allDoneMs,
      Percentiles input,
      Percentiles execution,
      Percentiles save) {}

  public record Percentiles(long p50Ms, long p99Ms) {}

  /**
   * What the machines did, for this run or any other. The six CPU times add up to their capacity.
   *
   * @param machineCount the machines whose workers have answered
   * @param taskCpuMs of all processes but the workers
   * @param interruptCpuMs mostly the network stack
   * @param stolenCpuMs withheld by the hosts of virtual machines
   * @param diskBusyShare the mean fraction of the time in which a machine's disk had requests
   */
  public record Usage(
      int machineCount,
      long taskCpuMs,
      long workerCpuMs,
      long interruptCpuMs,
      long stolenCpuMs,
      long ioWaitCpuMs,
      long idleCpuMs,
      long sentBytes,
      long writtenBytes,
      double diskBusyShare) {
    /** Returns the fraction of the capacity that {@code cpuMs} is. */
    public double computeShare(long cpuMs) {
      long capacityMs =
          taskCpuMs + workerCpuMs + interruptCpuMs + stolenCpuMs + ioWaitCpuMs + idleCpuMs;
      return (double) cpuMs / Math.max(1, capacityMs);
    }
  }

  /**
   * A machine in the tail.
   *
   * @param task the machine's last task
   * @param causeMs how much of the time since half of the machines were done {@code cause} took
   * @param lastDependency the dependency of {@code task} that ended last
   * @param stolenShare the fraction of its CPU time that its host withheld during the run, if known
   */
  public record LateMachine(
      String machine,
      long doneMs,
      String task,
      Cause cause,
      long causeMs,
      @Nullable String lastDependency,
      @Nullable Double stolenShare) {}

  /** The steps of a task, in their order. */
  public enum Cause {
    DEPENDENCY,
    EARLIER_ATTEMPT,
    QUEUE,
    INPUT,
    EXECUTION,
    SAVE
  }
}
