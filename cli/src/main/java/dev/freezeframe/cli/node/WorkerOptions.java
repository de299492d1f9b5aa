package dev.freezeframe.cli.node;

import com.sun.management.OperatingSystemMXBean;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.workflow.Quantities;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options of {@code worker} and {@code local start} that say what a worker offers to tasks. */
final class WorkerOptions {
  private static final double RESOURCE_FRACTION = 0.8;

  private final Map<String, Object> entries = new HashMap<>();

  @Option(names = "--slots", paramLabel = "N", description = "CPUs that a worker offers to tasks.")
  void setSlots(int slots) {
    entries.put(NodeProperties.SLOTS, slots);
  }

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Memory that a worker offers to tasks (default: 80%% of the machine's).")
  void setMemory(String size) {
    entries.put(NodeProperties.MEMORY_BYTES, Quantities.parseBytes(size));
  }

  @Option(
      names = "--disk-quota",
      paramLabel = "SIZE",
      description =
          "Size above which a worker evicts cached blobs (default: 80%% of the free space).")
  void setDiskQuota(String size) {
    entries.put(NodeProperties.DISK_QUOTA_BYTES, Quantities.parseBytes(size));
  }

  @Option(
      names = "--label",
      paramLabel = "KEY=VALUE",
      description = "A label that tasks can require. Repeatable.")
  void setLabels(Map<String, String> labels) {
    labels.forEach((key, value) -> entries.put(NodeProperties.LABEL_PREFIX + key, value));
  }

  @Option(
      names = "--sandbox",
      paramLabel = "MODE",
      description = "namespaces (default), none, or auto to fall back to none.")
  void setSandboxMode(String mode) {
    entries.put(NodeProperties.SANDBOX, mode);
  }

  /** Returns the {@link NodeProperties} entries of the options that were given. */
  Map<String, Object> getEntries() {
    return Map.copyOf(entries);
  }

  /**
   * Returns the entries of a new worker that shares this machine with {@code workerCount - 1}
   * others.
   */
  static Map<String, Object> getDefaultEntries(Path directory, int workerCount) throws IOException {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long freeBytes = Files.getFileStore(directory).getUsableSpace();
    return Map.of(
        NodeProperties.SLOTS, Math.ceilDiv(system.getAvailableProcessors(), workerCount),
        NodeProperties.MEMORY_BYTES, (long) (system.getTotalMemorySize() * RESOURCE_FRACTION),
        NodeProperties.DISK_QUOTA_BYTES, (long) (freeBytes * RESOURCE_FRACTION / workerCount));
  }
}
