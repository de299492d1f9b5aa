package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.ByteString;
import dev.freezeframe.files.LocalFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Writes and reads the one file of a snapshot. Its entry in SOFAJRaft's metadata has the CRC-32C of
 * the file, and that of the snapshot's index, term and members.
 */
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
        FILE_NAME,
        LocalFileMeta.newBuilder()
            .setChecksum(formatChecksum(checksum))
            .setUserMeta(computeMetadataChecksum(writer.getCurrentMeta()))
            .build());
    return Files.size(file);
  }

  /** Verifies the snapshot, passes it to {@code stateMachine} and returns its size in bytes. */
  static long restoreSnapshot(SnapshotReader reader, ReplicatedStateMachine stateMachine)
      throws IOException {
    Path file = Path.of(reader.getPath(), FILE_NAME);
    // SOFAJRaft ignores a failed fsync of a snapshot that it has copied from the leader.
    LocalFiles.replaceWithSyncedCopy(file);
    try (InputStream input = openContent(reader)) {
      stateMachine.restoreSnapshot(input);
    }
    return Files.size(file);
  }

  /** Verifies the snapshot before it opens the file. */
  static InputStream openContent(SnapshotReader reader) throws IOException {
    verifyMetadata(reader);
    verifyContent(reader);
    return new BufferedInputStream(Files.newInputStream(Path.of(reader.getPath(), FILE_NAME)));
  }

  /** Returns the index, term and members, if they match the directory's name and their checksum. */
  static SnapshotMeta verifyMetadata(SnapshotReader reader) throws IOException {
    SnapshotMeta metadata = reader.load();
    if (metadata == null
        || !reader
            .getPath()
            .endsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX + metadata.getLastIncludedIndex())) {
      throw createMismatchError(reader, Snapshot.JRAFT_SNAPSHOT_META_FILE);
    }
    verifyMetadata(reader, metadata);
    return metadata;
  }

  static void verifyMetadata(Snapshot snapshot, SnapshotMeta metadata) throws IOException {
    // Snapshots of earlier releases lack this checksum.
    if (!(snapshot.getFileMeta(FILE_NAME) instanceof LocalFileMeta entry)
        || (entry.hasUserMeta()
            && !entry.getUserMeta().equals(computeMetadataChecksum(metadata)))) {
      throw createMismatchError(snapshot, Snapshot.JRAFT_SNAPSHOT_META_FILE);
    }
  }

  static void verifyContent(Snapshot snapshot) throws IOException {
    var checksum = new CRC32C();
    Files.copy(
        Path.of(snapshot.getPath(), FILE_NAME),
        new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
    if (!(snapshot.getFileMeta(FILE_NAME) instanceof LocalFileMeta entry
        && entry.getChecksum().equals(formatChecksum(checksum)))) {
      throw createMismatchError(snapshot, FILE_NAME);
    }
  }

  private static IOException createMismatchError(Snapshot snapshot, String fileName) {
    return new IOException(
        "snapshot " + Path.of(snapshot.getPath(), fileName) + " does not match its checksum");
  }

  private static ByteString computeMetadataChecksum(SnapshotMeta metadata) {
    var checksum = new CRC32C();
    checksum.update(metadata.toByteArray());
    return ByteString.copyFromUtf8(formatChecksum(checksum));
  }

  private static String formatChecksum(CRC32C checksum) {
    return Long.toHexString(checksum.getValue());
  }
}
