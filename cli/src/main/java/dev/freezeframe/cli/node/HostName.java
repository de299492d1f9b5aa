package dev.freezeframe.cli.node;

import dev.freezeframe.cli.command.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * @param isMachineWide false in a container, which has a host name of its own
 */
record HostName(String name, boolean isMachineWide) {
  /** The kernel's {@code PROC_UTS_INIT_INO}. */
  private static final String INITIAL_UTS_NAMESPACE = "uts:[4026531838]";

  static HostName read() throws IOException {
    Path namespace = Path.of("/proc/self/ns/uts");
    return new HostName(
        Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst(),
        !Files.isSymbolicLink(namespace)
            || Files.readSymbolicLink(namespace).toString().equals(INITIAL_UTS_NAMESPACE));
  }

  /** Refuses a container's host name, with which two copies on one disk would count as durable. */
  void checkImplicitMachineId(String machineId) {
    if (!isMachineWide && machineId.equals(name)) {
      throw CommandException.forInvalidInput(
          "the host name \"%s\" belongs to a container, so it does not identify a disk. Pass --machine with an ID that all workers on this disk share, such as the name of the container's host"
              .formatted(name));
    }
  }
}
