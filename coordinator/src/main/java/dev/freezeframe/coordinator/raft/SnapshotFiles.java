package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Utils;
import dev.freezeframe.files.LocalFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** Writes and reads the one file of a snapshot, whose CRC-32C is in the snapshot's metadata. */
final class SnapshotFiles {
  private static final String FILE_NAME = "state";

  private SnapshotFiles() {}

  /** Writes {@code content} durably and returns its size in bytes. */
  static long writeSnapshot(SnapshotWriter writer, ReplicatedStateMachine.SnapshotContent content)
      throws IOException {
    Path file = Path.of(writer.getPath(), FILE_NAME);
    var checksum = new CRC32C();
    try (var output =
        new BufferedOutputStream(new CheckedOutputStream(Files.newOutputStream(file), checksum))) {
      content.writeTo(output);
    }
    Utils.fsync(file.toFile());
    writer.addFile(
        FILE_NAME, LocalFileMeta.newBuilder().setChecksum(formatChecksum(checksum)).build());
    return Files.size(file);
  }

  /** Verifies the snapshot, passes it to {@code stateMachine} and returns its size in bytes. */
  static long restoreSnapshot(SnapshotReader reader, ReplicatedStateMachine stateMachine)
      throws IOException {
    Path file = Path.of(reader.getPath(), FILE_NAME);
    // SOFAJRaft ignores a failed fsync of a snapshot that it has copied from the leader.
    LocalFiles.replaceWithSyncedCopy(file);
    var checksum = new CRC32C();
    long sizeBytes =
        Files.copy(file, new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
    if (!(reader.getFileMeta(FILE_NAME) instanceof LocalFileMeta metadata
        && metadata.getChecksum().equals(formatChecksum(checksum)))) {
      throw new IOException("snapshot " + file + " does not match its checksum");
    }
    try (var input = new BufferedInputStream(Files.newInputStream(file))) {
      stateMachine.restoreSnapshot(input);
    }
    return sizeBytes;
  }

  private static String formatChecksum(CRC32C checksum) {
    return Long.toHexString(checksum.getValue());
  }
}
