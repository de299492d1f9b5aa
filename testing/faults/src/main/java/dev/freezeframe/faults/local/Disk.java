package dev.freezeframe.faults.local;

import dev.freezeframe.fixture.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A node's directory, on a size-limited file system of its own. */
final class Disk {
  private final Path directory;
  private final CommandRunner shell;

  Disk(Path directory, int sizeMebibytes) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.shell = CommandRunner.forProgram("env", "--chdir", directory, "sh", "-c");
    CommandRunner.forProgram("mount")
        .run("-t", "tmpfs", "-o", "size=" + sizeMebibytes + "m", "tmpfs", directory)
        .expectSuccess();
  }

  Path getDirectory() {
    return directory;
  }

  void wipeData() {
    shell.run("rm -rf data").expectSuccess();
  }

  /** The exit code is ignored, because the tasks of a suspended worker still delete files. */
  void backUpData() {
    shell.run("cp -a data backup");
  }

  void restoreData() {
    shell.run("rm -rf data && mv backup data").expectSuccess();
  }

  /** Overwrites the first bytes of every blob. Blobs that are collected meanwhile are skipped. */
  void corruptBlobs() {
    shell.run("test -d data/blobs/objects").expectSuccess();
    shell.run(
        "find data/blobs/objects -type f -size +3c | while read -r blob; do printf XXXX | dd of=\"$blob\" conv=notrunc,nocreat; done");
  }

  /** Writes a file until the write fails. */
  void fillFreeSpace() {
    shell.run("cat /dev/zero > filler").expectExitCode(1);
  }

  void releaseFreeSpace() throws IOException {
    Files.delete(directory.resolve("filler"));
  }
}
