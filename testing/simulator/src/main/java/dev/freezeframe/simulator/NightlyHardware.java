package dev.freezeframe.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Divides each machine's cores and link among its computations and transfers, in steps of fixed
 * length. A transfer takes CPU time at both ends.
 */
final class NightlyHardware {
  /** The kernel's weights of a thread under {@code SCHED_IDLE}, at nice 0 and at nice -5. */
  static final double IDLE_WEIGHT = 0;

  static final double NORMAL_WEIGHT = 1;
  static final double CRITICAL_WEIGHT = 3.05;

  private static final Duration STEP = Duration.ofMillis(50);
  private static final double STEP_SECONDS = STEP.toMillis() / 1e3;
  private static final double SENDER_CPU_SECONDS_PER_BYTE = 4.6e-9;
  private static final double RECEIVER_CPU_SECONDS_PER_BYTE = 7e-9;

  /** A computation, or a transfer if it has sources. */
  static final class Job {
    private final NightlyMachine machine;
    private final List<NightlyMachine> sources;
    private final double weight;
    private final Consumer<Boolean> onEnded;

    /** In CPU seconds or in bytes. */
    private double remainingAmount;

    private boolean hasEnded;

    private Job(
        NightlyMachine machine,
        List<NightlyMachine> sources,
        double weight,
        double amount,
        Consumer<Boolean> onEnded) {
      this.machine = machine;
      this.sources = sources;
      this.weight = weight;
      this.remainingAmount = amount;
      this.onEnded = onEnded;
    }

    void cancel() {
      hasEnded = true;
    }

    boolean hasEnded() {
      return hasEnded;
    }

    double getRemainingAmount() {
      return remainingAmount;
    }

    private boolean hasFailed() {
      return !machine.isAlive || sources.stream().anyMatch(source -> !source.isAlive);
    }
  }

  private final EventQueue events;
  private final List<NightlyMachine> machines;
  private final List<Job> jobs = new ArrayList<>();
  private double sentBytes;

  NightlyHardware(EventQueue events, List<NightlyMachine> machines) {
    this.events = events;
    this.machines = machines;
    events.schedule(STEP, this::runStep);
  }

  Job startComputation(
      NightlyMachine machine, double cpuSeconds, double weight, Runnable onCompleted) {
    Consumer<Boolean> onEnded =
        isComplete -> {
          if (isComplete) {
            onCompleted.run();
          }
        };
    jobs.add(new Job(machine, List.of(), weight, cpuSeconds, onEnded));
    return jobs.getLast();
  }

  /** Reads stripes from all {@code sources}. {@code onEnded} gets false if a machine has died. */
  Job startTransfer(
      List<NightlyMachine> sources,
      NightlyMachine target,
      long sizeBytes,
      Consumer<Boolean> onEnded) {
    jobs.add(new Job(target, sources, NORMAL_WEIGHT, (double) sizeBytes, onEnded));
    return jobs.getLast();
  }

  double getSentBytes() {
    return sentBytes;
  }

  private void runStep() {
    machines.forEach(NightlyMachine::beginStep);
    jobs.removeIf(job -> job.hasEnded);
    jobs.forEach(NightlyHardware::countThreads);
    for (Job job : jobs) {
      if (!job.sources.isEmpty()) {
        advanceTransfer(job);
      } else if (job.weight != IDLE_WEIGHT) {
        double cpuSeconds = advanceJob(job, job.machine.getThreadSpeed(job.weight));
        job.machine.usedCores += cpuSeconds / STEP_SECONDS;
      }
    }
    for (Job job : jobs) {
      if (job.weight == IDLE_WEIGHT) {
        advanceJob(job, job.machine.getIdleThreadSpeed());
      }
    }
    machines.forEach(machine -> machine.endStep((double) STEP.toMillis()));
    List<Job> ended =
        jobs.stream().filter(job -> job.remainingAmount <= 0 || job.hasFailed()).toList();
    for (Job job : ended) {
      if (!job.hasEnded) {
        job.cancel();
        job.onEnded.accept(!job.hasFailed());
      }
    }
    events.schedule(STEP, this::runStep);
  }

  private static void countThreads(Job job) {
    if (job.weight == IDLE_WEIGHT) {
      job.machine.idleThreadCount++;
    } else {
      job.machine.threadWeight += job.weight;
    }
    job.machine.inboundCount += job.sources.isEmpty() ? 0 : 1;
    for (NightlyMachine source : job.sources) {
      source.threadWeight += job.weight;
      source.outboundCount++;
    }
  }

  private void advanceTransfer(Job job) {
    double offeredRate = job.sources.stream().mapToDouble(NightlyHardware::getSendRate).sum();
    double acceptedRate =
        Math.min(
            job.machine.getThreadSpeed(job.weight) / RECEIVER_CPU_SECONDS_PER_BYTE,
            job.machine.getLinkBytesPerSecond() / job.machine.inboundCount);
    double byteCount = advanceJob(job, Math.min(offeredRate, acceptedRate));
    sentBytes += byteCount;
    double rate = byteCount / STEP_SECONDS;
    job.machine.usedCores += rate * RECEIVER_CPU_SECONDS_PER_BYTE;
    for (NightlyMachine source : job.sources) {
      source.usedCores += rate * getSendRate(source) / offeredRate * SENDER_CPU_SECONDS_PER_BYTE;
    }
  }

  private static double getSendRate(NightlyMachine source) {
    return Math.min(
        source.getThreadSpeed(NORMAL_WEIGHT) / SENDER_CPU_SECONDS_PER_BYTE,
        source.getLinkBytesPerSecond() / source.outboundCount);
  }

  /** Returns the amount that the job has done in this step. */
  private static double advanceJob(Job job, double amountPerSecond) {
    double amount = Math.min(job.remainingAmount, amountPerSecond * STEP_SECONDS);
    job.remainingAmount -= amount;
    return amount;
  }
}
