package dev.freezeframe.benchmarks;

import dev.freezeframe.benchmarks.report.LowerBound;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Describes the hardware that lower bounds are computed for, which the API does not reveal. */
final class HardwareOptions {
  @Option(
      names = "--cores",
      description = "The cores of all worker machines. Default: the sum of the slots.")
  private @Nullable Integer coreCount;

  @Option(
      names = "--machines",
      description = "The number of worker machines. Default: the number of machine IDs.")
  private @Nullable Integer machineCount;

  @Option(names = "--disk-mb-per-s", description = "One machine's write rate with fsync.")
  private double diskMegabytesPerSecond = 195;

  @Option(names = "--network-mb-per-s", description = "One machine's send rate to a peer.")
  private double networkMegabytesPerSecond = 89;

  LowerBound.Hardware getHardware(ClusterSize size) {
    return new LowerBound.Hardware(
        Objects.requireNonNullElse(coreCount, size.slotCount()),
        Objects.requireNonNullElse(machineCount, size.machineCount()),
        diskMegabytesPerSecond * 1e6,
        networkMegabytesPerSecond * 1e6);
  }
}
