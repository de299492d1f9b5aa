package dev.freezeframe.worker.execution;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.condition.AttemptProbe;
import dev.freezeframe.protocol.CaughtSignal;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ThreadStatus;
import dev.freezeframe.worker.sandbox.Sandbox;
import dev.freezeframe.worker.sandbox.SandboxSpecification;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Reads the log, the outputs and the memory use of a sandbox for a breakpoint's condition. */
record SandboxReader(Sandbox sandbox, Optional<CaughtSignal> signal) implements AttemptProbe {
  private static final int MAX_LOG_BYTES = 1 << 20;

  @Override
  public String readLog() throws IOException {
    sandbox.flushLog();
    Path file = sandbox.getSpecification().logFile();
    long sizeBytes = file.toFile().length();
    return sizeBytes == 0
        ? ""
        : TaskLog.readRange(
                Files.newInputStream(file), Math.max(0, sizeBytes - MAX_LOG_BYTES), sizeBytes)
            .toStringUtf8();
  }

  @Override
  public Map<String, Long> measureOutputs() throws IOException {
    Map<String, Long> sizesByPath = new HashMap<>();
    for (String output : sandbox.getSpecification().outputs()) {
      try (Stream<Path> files = Files.walk(locateOutput(output))) {
        sizesByPath.put(
            output,
            files
                .filter(file -> Files.isRegularFile(file, NOFOLLOW_LINKS))
                .mapToLong(file -> file.toFile().length())
                .sum());
      } catch (NoSuchFileException | UncheckedIOException _) {
        // The task has yet to create the output, or is changing it.
      }
    }
    return sizesByPath;
  }

  /** What a Ninja edge has written is in the upper directory of the innermost overlay. */
  private Path locateOutput(String output) {
    SandboxSpecification specification = sandbox.getSpecification();
    Path path =
        specification
            .taskWorkingDirectory()
            .orElse(specification.hostWorkingDirectory())
            .resolve(output)
            .normalize();
    return specification.overlays().stream()
        .filter(mount -> path.startsWith(mount.target()))
        .max(Comparator.comparingInt(mount -> mount.target().getNameCount()))
        .map(
            mount ->
                mount
                    .upperDirectory()
                    .resolve(mount.subdirectory())
                    .resolve(mount.target().relativize(path)))
        .orElse(path);
  }

  @Override
  public Optional<String> findSignal() {
    return signal.map(CaughtSignal::getName);
  }

  @Override
  public Optional<String> findProgram() {
    return signal.map(CaughtSignal::getProgram);
  }

  @Override
  public OptionalLong measureMemoryBytes() {
    var table = new ProcessTable();
    return sandbox.listProcesses().stream()
        .map(process -> ThreadStatus.readStatus(table, process.pid(), process.pid()))
        .map(status -> status.getField("VmRSS").replaceAll("\\D", ""))
        .filter(kibibytes -> !kibibytes.isEmpty())
        .mapToLong(kibibytes -> Long.parseLong(kibibytes) << 10)
        .reduce(Long::sum);
  }
}
