package dev.freezeframe.coordinator.profile;

import dev.freezeframe.api.profile.MachineProfile;
import dev.freezeframe.protocol.UsageCounter;
import dev.freezeframe.protocol.UsageReply;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Adds up what workers have sampled. The workers of one machine read the same kernel counters. */
final class MachineUsage {
  private MachineUsage() {}

  /** Each element of {@code machines} has the replies of one machine's workers. */
  static Optional<MachineProfile.Usage> sumUsage(
      Collection<List<UsageReply>> machines, int windowIndex) {
    List<UsageReply.Usage> usages =
        machines.stream()
            .flatMap(
                replies ->
                    replies.stream()
                        .map(reply -> reply.getWindows(windowIndex))
                        .filter(usage -> getElapsedMs(usage) > 0)
                        .max(Comparator.comparingLong(MachineUsage::getElapsedMs))
                        .stream())
            .toList();
    if (usages.isEmpty()) {
      return Optional.empty();
    }
    ToLongFunction<UsageCounter> sumCounter =
        counter -> usages.stream().mapToLong(usage -> usage.getCounters(counter.getNumber())).sum();
    long workerCpuMs =
        machines.stream()
            .flatMap(List::stream)
            .mapToLong(
                reply ->
                    reply
                        .getWindows(windowIndex)
                        .getCounters(UsageCounter.USAGE_WORKER_CPU_MS_VALUE))
            .sum();
    return Optional.of(
        new MachineProfile.Usage(
            usages.size(),
            Math.max(0, sumCounter.applyAsLong(UsageCounter.USAGE_BUSY_CPU_MS) - workerCpuMs),
            workerCpuMs,
            sumCounter.applyAsLong(UsageCounter.USAGE_INTERRUPT_CPU_MS),
            sumCounter.applyAsLong(UsageCounter.USAGE_STOLEN_CPU_MS),
            sumCounter.applyAsLong(UsageCounter.USAGE_IO_WAIT_CPU_MS),
            sumCounter.applyAsLong(UsageCounter.USAGE_IDLE_CPU_MS),
            sumCounter.applyAsLong(UsageCounter.USAGE_SENT_BYTES),
            sumCounter.applyAsLong(UsageCounter.USAGE_WRITTEN_BYTES),
            (double) sumCounter.applyAsLong(UsageCounter.USAGE_DISK_BUSY_MS)
                / sumCounter.applyAsLong(UsageCounter.USAGE_ELAPSED_MS)));
  }

  private static long getElapsedMs(UsageReply.Usage usage) {
    return usage.getCounters(UsageCounter.USAGE_ELAPSED_MS_VALUE);
  }
}
