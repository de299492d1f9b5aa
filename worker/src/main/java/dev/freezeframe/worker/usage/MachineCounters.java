package dev.freezeframe.worker.usage;

import dev.freezeframe.protocol.UsageCounter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Reads the kernel's cumulative counters. Field numbers are those of proc(5) and iostats.rst. */
final class MachineCounters {
  /** {@code USER_HZ} is 100 on x86-64. */
  private static final long MS_PER_TICK = 10;

  private static final long BYTES_PER_SECTOR = 512;
  private static final Pattern SEPARATOR = Pattern.compile(" +");

  private final Path diskFile;

  MachineCounters(Path dataDirectory) throws IOException {
    long device = (long) Files.getAttribute(dataDirectory, "unix:dev");
    long major = (device >>> 8) & 0xfff;
    long minor = (device & 0xff) | ((device >>> 12) & 0xffffff00L);
    diskFile = Path.of("/sys/dev/block/" + major + ":" + minor + "/stat");
  }

  /** Returns the value of each {@link UsageCounter}, at the index of its number. */
  long[] readSample() throws IOException {
    long[] sample = new long[UsageHistory.COUNTER_COUNT];
    sample[UsageCounter.USAGE_ELAPSED_MS_VALUE] = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    readCpuTimes(sample);
    sample[UsageCounter.USAGE_WORKER_CPU_MS_VALUE] = readWorkerCpuMs();
    sample[UsageCounter.USAGE_SENT_BYTES_VALUE] = readSentBytes();
    // Btrfs, ZFS and overlays have no block device of their own.
    if (Files.isReadable(diskFile)) {
      long[] disk = parseNumbers(Files.readString(diskFile));
      sample[UsageCounter.USAGE_WRITTEN_BYTES_VALUE] = disk[6] * BYTES_PER_SECTOR;
      sample[UsageCounter.USAGE_DISK_BUSY_MS_VALUE] = disk[9];
    }
    return sample;
  }

  private static void readCpuTimes(long[] sample) throws IOException {
    String line = Files.readAllLines(Path.of("/proc/stat")).getFirst();
    // user, nice, system, idle, iowait, irq, softirq, steal
    long[] ticks = parseNumbers(line.substring("cpu".length()));
    sample[UsageCounter.USAGE_BUSY_CPU_MS_VALUE] = (ticks[0] + ticks[1] + ticks[2]) * MS_PER_TICK;
    sample[UsageCounter.USAGE_IDLE_CPU_MS_VALUE] = ticks[3] * MS_PER_TICK;
    sample[UsageCounter.USAGE_IO_WAIT_CPU_MS_VALUE] = ticks[4] * MS_PER_TICK;
    sample[UsageCounter.USAGE_INTERRUPT_CPU_MS_VALUE] = (ticks[5] + ticks[6]) * MS_PER_TICK;
    sample[UsageCounter.USAGE_STOLEN_CPU_MS_VALUE] = ticks[7] * MS_PER_TICK;
  }

  private static long readWorkerCpuMs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }

  /** Takes the busiest interface, since a sum would count twice what passes a bond or a tunnel. */
  private static long readSentBytes() throws IOException {
    List<String> lines = Files.readAllLines(Path.of("/proc/net/dev"));
    return lines.stream()
        .filter(line -> line.contains(":") && !line.stripLeading().startsWith("lo:"))
        .mapToLong(line -> parseNumbers(line.substring(line.lastIndexOf(':') + 1))[8])
        .max()
        .orElse(0);
  }

  private static long[] parseNumbers(String text) {
    return Arrays.stream(SEPARATOR.split(text.strip()))
        .mapToLong(Long::parseUnsignedLong)
        .toArray();
  }
}
