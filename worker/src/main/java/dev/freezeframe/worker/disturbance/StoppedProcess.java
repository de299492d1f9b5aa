package dev.freezeframe.worker.disturbance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SocketProperties;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one process through procfs, as far as it is asked to. What the worker may not read, or what
 * has gone, is empty.
 */
final class StoppedProcess {
  private static final int MAX_SCRIPT_BYTES = 4 << 20;
  private static final int START_TIME_FIELD_INDEX = 19;
  private static final long CLOCK_TICK_NANOS = 10_000_000;

  private final int pid;
  private final ProcessTable table;
  private final Path directory;
  private final String executablePath;
  private final ThreadStatus status;
  private final long stopNanos;
  private final boolean stopConfirmed;
  private final Map<Integer, String> descriptorTargets = new HashMap<>();
  private final Map<Integer, SocketProperties> sockets = new HashMap<>();
  private @Nullable ProgramKind kind;
  private @Nullable List<ThreadWait> waits;
  private @Nullable List<Integer> descriptorNumbers;

  StoppedProcess(int pid, ProcessTable table, long stopNanos, boolean stopConfirmed) {
    this.stopConfirmed = stopConfirmed;
    this.pid = pid;
    this.table = table;
    directory = Path.of("/proc/" + pid);
    executablePath = readLink(pid, "exe");
    status = new ThreadStatus(readText("status"));
    this.stopNanos = stopNanos;
  }

  int getPid() {
    return pid;
  }

  boolean isStopConfirmed() {
    return stopConfirmed;
  }

  int getParentPid() {
    return getStatusNumber("PPid");
  }

  /** The first call can read the executable. */
  ProgramKind getKind() {
    if (kind == null) {
      kind = ProgramKind.classifyExecutable(executablePath, directory.resolve("exe"));
    }
    return kind;
  }

  String getExecutablePath() {
    return executablePath;
  }

  Optional<NativeFile> readExecutable() {
    return NativeFile.readFile(directory.resolve("exe"));
  }

  boolean isGoProgram() {
    return readExecutable().filter(NativeFile::isGoProgram).isPresent();
  }

  /** Returns what each thread waits for, without the threads that a JVM has for itself. */
  List<ThreadWait> getWaits() {
    if (waits == null) {
      waits = new WaitDecoder(this, stopNanos).decodeThreads();
    }
    return waits;
  }

  /** A process whose main thread has exited is alive while it has other threads. */
  boolean isAlive() {
    String state = status.getField("State");
    return !state.isEmpty() && !(state.startsWith("Z") && getStatusNumber("Threads") == 1);
  }

  /**
   * Returns false if a process that is not stopped has exited or replaced its program since this
   * object was created. What has been read of it then belongs to no one program.
   */
  boolean hasSameProgram() {
    return stopConfirmed
        || (!readText("cmdline").isEmpty() && readLink(pid, "exe").equals(executablePath));
  }

  /** Returns the program's name and PID, as the process lists of the debugger show them. */
  String describeProcess() {
    return "%s (PID %d)".formatted(status.getField("Name"), pid);
  }

  /** Returns the decimal field {@code name} of the {@code status} file, or 0. */
  int getStatusNumber(String name) {
    return status.getNumber(name);
  }

  /** Returns whether the mask {@code name} of the {@code status} file contains {@code signal}. */
  boolean hasSignal(String name, int signal) {
    return status.hasSignal(name, signal);
  }

  List<String> readArguments() {
    return List.of(readText("cmdline").replaceFirst("\0\\z", "").split("\0", -1));
  }

  Stream<String> listEnvironment() {
    return Stream.of(readText("environ").split("\0", -1));
  }

  /** Returns a variable of the environment with which the process was started. */
  Optional<String> readVariable(String name) {
    return listEnvironment()
        .filter(entry -> entry.startsWith(name + "="))
        .findFirst()
        .map(entry -> entry.substring(name.length() + 1));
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

  /** A socket that the worker may not examine counts as one. */
  boolean isNetworkConnection(int descriptorNumber) {
    try {
      return readSocket(descriptorNumber).networkConnection();
    } catch (IOException _) {
      return true;
    }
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

  /** Returns where the worker finds the file that the process calls {@code path}. */
  Path resolvePath(String path) {
    return directory.resolve(path.startsWith("/") ? "root" + path : "cwd/" + path);
  }

  /**
   * Returns the regular file that the process calls {@code path}, unless it is very large or
   * binary.
   */
  Optional<String> readScript(String path) {
    try {
      Path file = resolvePath(path);
      if (!Files.isRegularFile(file) || Files.size(file) > MAX_SCRIPT_BYTES) {
        return Optional.empty();
      }
      try (InputStream input = Files.newInputStream(file)) {
        return Optional.of(new String(input.readNBytes(MAX_SCRIPT_BYTES), ISO_8859_1))
            .filter(text -> text.indexOf('\0') < 0);
      }
    } catch (IOException | InvalidPathException _) {
      return Optional.empty();
    }
  }
}
