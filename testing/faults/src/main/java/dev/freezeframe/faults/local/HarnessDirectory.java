package dev.freezeframe.faults.local;

import java.nio.file.Path;

/** The files of one run of the local harness. */
public record HarnessDirectory(Path root) {
  public Path getHistoryDirectory() {
    return root.resolve("records");
  }

  public Path getDriverRecordDirectory() {
    return getRecordDirectory("driver");
  }

  public Path getClientConfigFile() {
    return getInitDirectory().resolve("client.json");
  }

  Path getInitDirectory() {
    return root.resolve("init");
  }

  Path getRecordDirectory(String machine) {
    return getHistoryDirectory().resolve(machine);
  }

  Path getDiskDirectory(String machine) {
    return root.resolve("disks").resolve(machine);
  }

  Path getCgroupMountPoint(String machine) {
    return root.resolve("cgroups").resolve(machine);
  }

  Path getLogFile(String machine) {
    return root.resolve(machine + ".log");
  }
}
