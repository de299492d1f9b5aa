package dev.freezeframe.simulator;

import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.worker.usage.CpuShareMeter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The cores, the network link and the blobs of one machine. The constants are fitted to the table
 * in journal/full-size.md.
 */
final class NightlyMachine {
  static final int CORE_COUNT = 4;

  private static final double LINK_BYTES_PER_SECOND = 190e6;
  private static final double BACKGROUND_CORES = 0.3;
  private static final double MEDIAN_STOLEN_SHARE = 0.09;
  private static final double STOLEN_SHARE_SIGMA = 0.7;
  private static final double MAX_STOLEN_SHARE = 0.55;

  /** The mean time for which the load of a host stays the same. */
  private static final double MEAN_HOST_PERIOD_SECONDS = 120;

  final MachineId id;
  final List<NightlyWorker> workers = new ArrayList<>();

  /** The producers whose outputs are stored here. */
  final BitSet storedOutputs = new BitSet();

  /** The attempts that wait for each download, by producer. */
  final Map<Integer, List<Runnable>> downloads = new HashMap<>();

  /** The numbers of threads and streams in the current step of {@link NightlyHardware}. */
  int idleThreadCount;

  int outboundCount;
  int inboundCount;

  /** The sum of the weights of the threads above {@code SCHED_IDLE}. */
  double threadWeight;

  /** The cores that the threads above {@code SCHED_IDLE} use in the current step. */
  double usedCores;

  int withheldCpuPercent;
  boolean isAlive = true;

  private final RandomGenerator random;
  private final CpuShareMeter meter = new CpuShareMeter();
  private double slowdownFactor = 1;
  private double stolenShare;
  private double busyMs;
  private double stolenMs;
  private double idleMs;

  NightlyMachine(MachineId id, RandomGenerator random) {
    this.id = id;
    this.random = random;
    drawStolenShare();
  }

  /** Divides the speed of all cores by {@code factor}, which the machine sees as stolen time. */
  void setSlowdownFactor(double factor) {
    slowdownFactor = factor;
  }

  /** Returns the CPU time that a busy core provides in a second. */
  double getCoreSpeed() {
    return (1 - stolenShare) / slowdownFactor;
  }

  void beginStep() {
    threadWeight = 0;
    idleThreadCount = 0;
    outboundCount = 0;
    inboundCount = 0;
    usedCores = BACKGROUND_CORES * getCoreSpeed();
  }

  double getThreadSpeed(double weight) {
    return getCoreSpeed() * Math.min(1, (CORE_COUNT - BACKGROUND_CORES) * weight / threadWeight);
  }

  /** Threads under {@code SCHED_IDLE} share what the others leave. */
  double getIdleThreadSpeed() {
    double freeCores = CORE_COUNT * getCoreSpeed() - usedCores;
    return Math.clamp(freeCores / Math.max(1, idleThreadCount), 0, getCoreSpeed());
  }

  double getLinkBytesPerSecond() {
    return LINK_BYTES_PER_SECOND * getCoreSpeed();
  }

  void endStep(double stepMs) {
    double stepBusyMs = stepMs * (usedCores + idleThreadCount * getIdleThreadSpeed());
    busyMs += stepBusyMs;
    stolenMs += stepBusyMs / getCoreSpeed() - stepBusyMs;
    idleMs += stepMs * CORE_COUNT - stepBusyMs / getCoreSpeed();
  }

  /** Must be called once per second. */
  void reportCpuShare() {
    withheldCpuPercent = meter.recordInterval((long) busyMs, (long) stolenMs, (long) idleMs, 1);
    workers.forEach(worker -> worker.controller.setWithheldCpuPercent(withheldCpuPercent));
    if (random.nextDouble() < 1 / MEAN_HOST_PERIOD_SECONDS) {
      drawStolenShare();
    }
  }

  private void drawStolenShare() {
    stolenShare =
        Math.min(
            MAX_STOLEN_SHARE,
            MEDIAN_STOLEN_SHARE * StrictMath.exp(random.nextGaussian(0, STOLEN_SHARE_SIGMA)));
  }
}
