package dev.freezeframe.worker.execution;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.TemporaryFile;
import dev.freezeframe.artifact.transfer.BundleWriter;
import dev.freezeframe.files.BlobSink;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.SparseFile;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.worker.linux.Descriptor;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Saves the large outputs of an attempt whose processes have ended as hard links instead of copies.
 * No task may write to an inode of the store, so {@link #separateFiles} must precede every further
 * process in the sandbox. Thread-safe.
 */
final class LinkedOutputs {
  private static final String ATTRIBUTES = "unix:mode,nlink";

  /**
   * Set-user-ID, set-group-ID, write access for other users, and the sticky bit, with which the
   * store marks a failed fsync.
   */
  private static final int UNSAFE_MODE_BITS = 07002;

  /** The space beyond its data that a linked file may have for a last block and for metadata. */
  private static final long BASE_OVERHEAD_BYTES = 64 << 10;

  /** The extent tree grows with the data, so each this many bytes permit one more of overhead. */
  private static final long DATA_BYTES_PER_OVERHEAD_BYTE = 256;

  private final BlobStore store;

  /** Damage to the store reaches these files, so each further read is compared with the digest. */
  private final Map<Path, Digest> digestsByFile = new HashMap<>();

  private boolean permitsLinks = true;

  LinkedOutputs(BlobStore store) {
    this.store = store;
  }

  /** Returns a sink for the outputs, which adds them to {@code writer}. */
  BlobSink createSink(BundleWriter writer) {
    return new BlobSink() {
      @Override
      public Digest addFile(Path file, long sizeBytes) throws IOException {
        Optional<Digest> linked =
            BlobStore.isSmall(sizeBytes) ? Optional.empty() : tryAddLink(file, sizeBytes, writer);
        return linked.isPresent() ? linked.get() : writer.addFile(file, sizeBytes);
      }

      @Override
      public Digest addContent(ByteString content) throws IOException {
        return writer.addContent(content);
      }
    };
  }

  /** Replaces each linked output with a verified copy. Later saves copy the outputs. */
  synchronized void separateFiles() throws IOException {
    permitsLinks = false;
    for (Map.Entry<Path, Digest> linked : Map.copyOf(digestsByFile).entrySet()) {
      replaceWithCopy(linked.getKey(), linked.getValue());
      digestsByFile.remove(linked.getKey());
    }
  }

  private synchronized Optional<Digest> tryAddLink(Path file, long sizeBytes, BundleWriter writer)
      throws IOException {
    Digest earlier = digestsByFile.get(file);
    if (earlier != null) {
      if (!writer.addLargeFile(file, sizeBytes).equals(earlier)) {
        throw new IOException("the worker's disk has damaged the output " + file);
      }
      return Optional.of(earlier);
    }
    Optional<Digest> digest =
        permitsLinks && isLinkable(file) ? writer.tryLinkFile(file, sizeBytes) : Optional.empty();
    digest.ifPresent(linked -> digestsByFile.put(file, linked));
    return digest;
  }

  /** A task can have passed a descriptor to a server outside its sandbox. */
  private static boolean isLinkable(Path file) throws IOException {
    Map<String, Object> attributes = Files.readAttributes(file, ATTRIBUTES, NOFOLLOW_LINKS);
    if (((int) requireNonNull(attributes.get("mode")) & UNSAFE_MODE_BITS) != 0
        || (int) requireNonNull(attributes.get("nlink")) != 1
        || !Files.isReadable(file)
        || !Files.isWritable(file.resolveSibling(""))) {
      return false;
    }
    try (Descriptor descriptor = Descriptor.openFile(file, Descriptor.Access.READ)) {
      return descriptor.isOnlyOpenFile() && !hasPreallocatedBlocks(descriptor);
    }
  }

  /** A link would keep such blocks, and the store's quota omits those beyond the file's size. */
  private static boolean hasPreallocatedBlocks(Descriptor file) throws IOException {
    long dataBytes = file.measureDataBytes();
    return file.measureAllocatedBytes() - dataBytes
        > BASE_OVERHEAD_BYTES + dataBytes / DATA_BYTES_PER_OVERHEAD_BYTE;
  }

  private void replaceWithCopy(Path file, Digest digest) throws IOException {
    try (TemporaryFile copy = store.createTemporaryFile()) {
      try (InputStream input = Files.newInputStream(file, NOFOLLOW_LINKS);
          var output =
              new SparseFile(
                  FileChannel.open(
                      copy.path(), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE))) {
        Digests.copyAndVerify(input, digest, output);
      }
      Files.setLastModifiedTime(copy.path(), Files.getLastModifiedTime(file));
      Files.setAttribute(copy.path(), "unix:mode", FileMetadata.readMode(file));
      Path directory = file.resolveSibling("");
      FileTime directoryTime = Files.getLastModifiedTime(directory);
      Files.move(copy.path(), file, StandardCopyOption.ATOMIC_MOVE);
      Files.setLastModifiedTime(directory, directoryTime);
    }
  }
}
