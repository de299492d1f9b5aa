package dev.freezeframe.worker.disturbance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SocketProperties;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads one process through procfs, as far as it is asked to. What the worker may not read, or what
 * has gone, is empty.
 */
final class StoppedProcess {
  private static final int START_TIME_FIELD_INDEX = 19;
  private static final long CLOCK_TICK_NANOS = 10_000_000;

  private final int pid;
  private final ProcessTable table;
  private final Path directory;
  private final ThreadStatus status;
  private final long stopNanos;
  private final boolean stopConfirmed;
  private final Map<Integer, String> descriptorTargets = new HashMap<>();
  private final Map<Integer, SocketProperties> sockets = new HashMap<>();
  private @Nullable List<ThreadWait> waits;
  private @Nullable List<Integer> descriptorNumbers;

  StoppedProcess(int pid, ProcessTable table, long stopNanos, boolean stopConfirmed) {
    this.stopConfirmed = stopConfirmed;
    this.pid = pid;
    this.table = table;
    directory = Path.of("/proc/" + pid);
    status = new ThreadStatus(readText("status"));
    this.stopNanos = stopNanos;
  }

  int getPid() {
    return pid;
  }

  boolean isStopConfirmed() {
    return stopConfirmed;
  }

  /** Returns what each thread waits for, without the threads that a JVM has for itself. */
  List<ThreadWait> getWaits() {
    if (waits == null) {
      waits = new WaitDecoder(this, stopNanos).decodeThreads();
    }
    return waits;
  }

  /** Returns the decimal field {@code name} of the {@code status} file, or 0. */
  int getStatusNumber(String name) {
    return status.getNumber(name);
  }

  /** Returns a lower bound of the process's creation time, on the scale of the monotonic clock. */
  long readStartNanos() throws IOException {
    long nowNanos = System.nanoTime();
    String uptime = Files.readString(Path.of("/proc/uptime"));
    long uptimeTicks = Long.parseLong(uptime.substring(0, uptime.indexOf(' ')).replace(".", ""));
    String stat = Files.readString(directory.resolve("stat"), ISO_8859_1);
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    long startTicks = Long.parseLong(fields[START_TIME_FIELD_INDEX]);
    return nowNanos - (uptimeTicks - startTicks + 1) * CLOCK_TICK_NANOS;
  }

  String readText(String name) {
    try {
      return table.readText(pid, name);
    } catch (UncheckedIOException _) {
      return "";
    }
  }

  /** Returns a path, or a text such as {@code pipe:[12]}. */
  String readDescriptorTarget(int descriptorNumber) {
    return descriptorTargets.computeIfAbsent(
        descriptorNumber, number -> readLink(pid, "fd/" + number));
  }

  /** Returns the descriptors whose target starts with {@code targetPrefix}. */
  List<Integer> listDescriptors(String targetPrefix) {
    if (descriptorNumbers == null) {
      descriptorNumbers = ProcessTable.listDescriptorNumbers(pid);
    }
    return descriptorNumbers.stream()
        .filter(number -> readDescriptorTarget(number).startsWith(targetPrefix))
        .toList();
  }

  static String readLink(int pid, String name) {
    try {
      return Files.readSymbolicLink(Path.of("/proc/" + pid, name)).toString();
    } catch (IOException _) {
      return "";
    }
  }

  SocketProperties readSocket(int descriptorNumber) throws IOException {
    SocketProperties socket = sockets.get(descriptorNumber);
    if (socket == null) {
      socket = SocketProperties.readProperties(pid, descriptorNumber);
      sockets.put(descriptorNumber, socket);
    }
    return socket;
  }

  ByteBuffer readMemory(long address, int sizeBytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(sizeBytes).order(ByteOrder.nativeOrder());
    try (FileChannel memory = FileChannel.open(directory.resolve("mem"))) {
      if (address < 0 || memory.read(buffer, address) != sizeBytes) {
        throw new IOException("cannot read " + sizeBytes + " bytes at address " + address);
      }
    }
    return buffer;
  }
}
