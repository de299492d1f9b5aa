package dev.freezeframe.ninja.scan;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the files that another process is writing, such as a log, which would otherwise change
 * between the scan and the upload. They share one unlinked file, which the garbage collector
 * closes. Thread-safe.
 */
final class FileSnapshots {
  private final Path directory;
  private final Instant commandStartTime;
  private final ScannedBlobs blobs;
  private @Nullable FileChannel storage;

  /** The copies take space in {@code directory}, and are added to {@code blobs}. */
  FileSnapshots(Path directory, Instant commandStartTime, ScannedBlobs blobs) {
    this.commandStartTime = commandStartTime;
    this.directory = directory;
    this.blobs = blobs;
  }

  boolean isChanging(FileStatus file) {
    return !file.isStableSince(commandStartTime);
  }

  /** Copies what {@code file} has now, up to the size that it had when it was opened. */
  synchronized Digest addFile(Path file) throws IOException {
    FileChannel target = openStorage();
    long offset = target.position();
    try (FileChannel source = FileChannel.open(file)) {
      long sizeBytes = source.size();
      long copiedBytes = 0;
      for (long count = 1; count > 0; copiedBytes += count) {
        count = source.transferTo(copiedBytes, sizeBytes - copiedBytes, target);
      }
    }
    long end = target.position();
    Digest digest =
        Digests.copyAndHash(
            Channels.newInputStream(target.position(offset)),
            end - offset,
            OutputStream.nullOutputStream());
    target.position(end);
    blobs.addSource(digest, (_, output) -> copyRange(target, offset, end, output));
    return digest;
  }

  /** Keeps {@code content}, which the caller has read from a changing file. */
  synchronized void addContent(Digest digest, ByteString content) throws IOException {
    FileChannel target = openStorage();
    long offset = target.position();
    content.writeTo(Channels.newOutputStream(target));
    long end = target.position();
    blobs.addSource(digest, (_, output) -> copyRange(target, offset, end, output));
  }

  private FileChannel openStorage() throws IOException {
    if (storage == null) {
      Path temporaryFile = Files.createTempFile(directory, "snapshots", "");
      storage = FileChannel.open(temporaryFile, StandardOpenOption.READ, StandardOpenOption.WRITE);
      Files.delete(temporaryFile);
    }
    return storage;
  }

  private static void copyRange(FileChannel source, long start, long end, OutputStream output)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Digests.CHUNK_BYTES);
    for (long position = start; position < end; position += buffer.position()) {
      source.read(
          buffer.clear().limit((int) Math.min(buffer.capacity(), end - position)), position);
      output.write(buffer.array(), 0, buffer.position());
    }
  }
}
