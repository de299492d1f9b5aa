package dev.freezeframe.faults.local;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.freezeframe.fixture.CommandRunner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** A node's directory, on a size-limited file system of its own. */
final class Disk {
  private static final int BLOCK_BYTES = 4096;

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
    corruptSmallBlobs(directory.resolve("data/blobs/tmp/small-blobs"));
  }

  /** Each small blob starts at a block of the file. Holes stay holes, so the disk does not fill. */
  private static void corruptSmallBlobs(Path extentFile) {
    try (FileChannel file =
        FileChannel.open(extentFile, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long sizeBytes = file.size();
      for (long offset = 0; offset < sizeBytes; offset += BLOCK_BYTES) {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        file.read(block, offset);
        if (!Arrays.equals(block.array(), new byte[BLOCK_BYTES])) {
          file.write(ByteBuffer.wrap("XXXX".getBytes(US_ASCII)), offset);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Counts the layers' large files that have no blocks, without opening one. */
  long countPlaceholders() {
    return shell
        .run("find data/layers -type f -size +64k -printf '%b\\n'")
        .stdout()
        .lines()
        .filter("0"::equals)
        .count();
  }

  /** Writes a file until the write fails. */
  void fillFreeSpace() {
    shell.run("cat /dev/zero > filler").expectExitCode(1);
  }

  void releaseFreeSpace() throws IOException {
    Files.delete(directory.resolve("filler"));
  }
}
