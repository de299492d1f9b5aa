package dev.freezeframe.faults.local;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.fixture.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node with its own address, disk and record directory. Its name is also the node's ID. */
final class Machine {
  private final String name;
  private final String address;
  private final Disk disk;
  private final Path logFile;
  private final CommandRunner launcher;
  private List<Object> arguments = List.of();
  private volatile @Nullable Process process;

  Machine(String name, Network network, HarnessDirectory directory, int diskMebibytes)
      throws IOException {
    this.name = name;
    address = network.addMachine(name);
    disk = new Disk(directory.getDiskDirectory(name), diskMebibytes);
    logFile = directory.getLogFile(name);
    ClockAnchor.prepareDirectory(directory.getRecordDirectory(name), name);
    // Tasks use the driver's path, at which each machine mounts its own directory.
    launcher =
        CommandRunner.forFreezeframe()
            .withWrapper(
                "ip",
                "netns",
                "exec",
                name,
                "sh",
                "-c",
                "mount --bind \"$0\" \"$1\" && shift && exec \"$@\"",
                directory.getRecordDirectory(name),
                directory.getDriverRecordDirectory());
  }

  String getName() {
    return name;
  }

  String getAddress() {
    return address;
  }

  Disk getDisk() {
    return disk;
  }

  void setCommand(String role, Object... options) {
    arguments =
        Stream.concat(Stream.of(role, "--directory", disk.getDirectory()), Stream.of(options))
            .toList();
  }

  void addOption(String option) {
    arguments = Stream.concat(arguments.stream(), Stream.of(option)).toList();
  }

  void startNode() throws IOException {
    process =
        launcher
            .createProcessBuilder(arguments.toArray())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
  }

  void killNode() {
    getProcess().destroyForcibly().onExit().join();
  }

  /** Starts a new process, whether or not the old one has exited. */
  void restartNode() throws IOException {
    requireNonNull(process).destroyForcibly().onExit().join();
    startNode();
  }

  /** Signals only the node's own process, so the tasks of a stopped worker keep executing. */
  void signalNode(String signalName) {
    CommandRunner.forProgram("sh", "-c")
        .run("kill -s " + signalName + " " + getProcess().pid())
        .expectSuccess();
  }

  /** Like {@link #signalNode}, but does nothing while another fault has ended the node. */
  void trySignalNode(String signalName) {
    Process current = requireNonNull(process);
    if (current.isAlive()) {
      CommandRunner.forProgram("sh", "-c").run("kill -s " + signalName + " " + current.pid());
    }
  }

  long readPeakMemoryMebibytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/" + getProcess().pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
        .sum();
  }

  /** Fails if the node has exited by itself, as it does when an invariant is broken. */
  Process getProcess() {
    if (process == null || !process.isAlive()) {
      throw new IllegalStateException(name + " has exited, see " + logFile);
    }
    return process;
  }

  @Override
  public String toString() {
    return name;
  }
}
