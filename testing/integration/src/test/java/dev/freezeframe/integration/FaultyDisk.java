package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An ext4 file system on a loop device whose writes of new data can be made to fail. Its image is a
 * sparse file on a tmpfs, so filling the tmpfs fails the write-back, and not the write, of a file.
 */
final class FaultyDisk implements AutoCloseable {
  private static final int SIZE_MIB = 160;

  private final Path backingDirectory;
  private final Path mountPoint;

  /** Mounts an empty disk at {@code mountPoint}, or skips the test. */
  FaultyDisk(Path backingDirectory, Path mountPoint) throws IOException {
    assumeTrue(Files.isWritable(Path.of("/dev/loop-control")), "loop devices are not permitted");
    this.backingDirectory = Files.createDirectories(backingDirectory);
    this.mountPoint = Files.createDirectories(mountPoint);
    assumeTrue(
        runScript("mount -t tmpfs -o size=%dm tmpfs \"$0\"".formatted(SIZE_MIB + 1)) == 0,
        "mounts are not permitted");
    // Only the free blocks are holes, so the journal remains writable.
    expectSuccess(
        """
        truncate -s %1$dM "$0/image"
        mkfs.ext4 -q -b 4096 -m 0 -E lazy_itable_init=0,lazy_journal_init=0 "$0/image"
        fallocate -l %1$dM "$0/image"
        mount -o loop "$0/image" "$1"
        fstrim "$1"
        """
            .formatted(SIZE_MIB));
  }

  Path getMountPoint() {
    return mountPoint;
  }

  /**
   * Fails the write-back of file data to blocks that are free now.
   *
   * <p>A failed write of a directory block would abort the journal. So 128 isolated blocks of the
   * first block group are written and then freed, which keeps their backing. They are the best fit
   * for new directory blocks, whereas files get longer extents or blocks of the second group.
   */
  void failWriteback() {
    expectSuccess(
        """
        cd "$(mktemp -d "$1/lost+found/XXXXXX")"
        mkdir $(seq 256)
        sync -f "$1"
        fstrim "$1"
        rmdir $(seq 1 2 256)
        # The first sync frees the blocks. The second writes the directories created until then.
        sync -f "$1"; sync -f "$1"
        cat /dev/zero > "$0/filler" || true
        """);
  }

  void restoreWriteback() throws IOException {
    Files.delete(backingDirectory.resolve("filler"));
  }

  /** Makes reads return what the disk holds. A remount would not while a sandbox has the mount. */
  void dropCachedPages() {
    expectSuccess(
        """
        sync -f "$1" || true
        find "$1" -type f -exec dd if={} iflag=nocache count=0 ';'
        """);
  }

  /** Commits the journal, as its timer would, and then loses every page that is not written. */
  void simulatePowerLoss() {
    expectSuccess(
        """
        touch "$1/commit"; sync "$1/commit"
        copy=$(mktemp); trap 'rm "$copy"' EXIT
        cp --sparse=always "$0/image" "$copy"
        umount --lazy "$1" "$0"
        mount -t tmpfs tmpfs "$0"
        cp "$copy" "$0/image"
        mount -o loop "$0/image" "$1"
        """);
  }

  /** Takes every free block, including those that a deletion has just freed. */
  void fillFreeSpace() {
    expectSuccess(
        """
        sync -f "$1"
        for bytes in 1M 4K; do dd if=/dev/zero bs=$bytes >> "$1/filler" || true; sync -f "$1"; done
        """);
  }

  /** Makes a block whose write-back has failed read as zeros, instead of failing the read. */
  void exposeUnwrittenBlocks() {
    expectSuccess("mount -o remount,dioread_lock \"$1\"");
  }

  /** Reports an error in the metadata, after which the file system refuses every write. */
  void makeReadOnly() {
    expectSuccess(
        """
        mount -o remount,errors=remount-ro "$1"
        echo test > "/sys/fs/ext4/$(basename "$(findmnt -no SOURCE "$1")")/trigger_fs_error"
        """);
  }

  /** Makes every write block, or lets them continue. */
  void setStalled(boolean isStalled) {
    expectSuccess("fsfreeze %s \"$1\"".formatted(isStalled ? "--freeze" : "--unfreeze"));
  }

  /** Takes every free inode. */
  void fillFreeInodes() {
    expectSuccess(
        """
        cd "$(mktemp -d "$1/inodes-XXXXXX" || echo "$1")"
        seq "$(stat -f -c %d .)" | xargs -r touch
        """);
  }

  /** Takes every free block with files of {@code directory}, and overdraws ext4's own reserve. */
  void overfillFromDirectory(Path directory) {
    expectSuccess(
        """
        python3 -c 'import os, sys
        os.chdir(sys.argv[1])
        for index in range(400):
            descriptor = os.open(str(index), os.O_WRONLY | os.O_CREAT)
            for block in range(6):
                os.pwrite(descriptor, bytes(4096), block << 20)
            os.close(descriptor)
        space = os.statvfs(".")
        os.posix_fallocate(os.open("last", os.O_WRONLY | os.O_CREAT), 0, space.f_bavail * space.f_frsize)
        ' "%s" || true
        sync -f "$1"
        """
            .formatted(directory));
  }

  void restoreFreeSpace() {
    expectSuccess("rm \"$1/filler\"; sync -f \"$1\"");
  }

  @Override
  public void close() {
    expectSuccess("umount --lazy \"$1\" \"$0\"");
  }

  private void expectSuccess(String script) {
    assertThat(runScript(script)).as(script).isZero();
  }

  private int runScript(String script) {
    try {
      return new ProcessBuilder(
              "sh", "-ec", script, backingDirectory.toString(), mountPoint.toString())
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start()
          .onExit()
          .join()
          .exitValue();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
