package dev.freezeframe.ninja.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.BuildSummary;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.ManifestStamp;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The directory in which a build directory keeps its state. It is locked until it is closed. */
public final class StateDirectory implements BlobSource, Closeable {
  private static final int FORMAT_VERSION = 4;

  /** It ends the file, so that a truncated one has no version. */
  private static final ByteString VERSION_FIELD =
      BuildState.newBuilder().setFormatVersion(FORMAT_VERSION).build().toByteString();

  /** Of an earlier version only the digests of files are used, since its records can be wrong. */
  private static final int OLDEST_FORMAT_VERSION = 1;

  private final Path path;
  private final FileChannel lockFile;

  public StateDirectory(Path buildDirectory) throws IOException {
    this.path = Files.createDirectories(buildDirectory.resolve(".freezeframe-ninja"));
    this.lockFile =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException("another freezeframe process is building in " + buildDirectory);
    }
  }

  public Path getPath() {
    return path;
  }

  public Path createEmptyStagingDirectory() throws IOException {
    return LocalFiles.recreateDirectory(path.resolve("staging"));
  }

  /**
   * A state that is missing, damaged, of a later version or of another build directory counts as
   * empty, which costs one full build.
   */
  public BuildState readState() throws IOException {
    BuildState state = readStoredState();
    return state.getFormatVersion() == FORMAT_VERSION
        ? state
        : state.toBuilder().clearEdges().clearTables().clearPending().build();
  }

  /** Like {@link #readState}, but keeps the records of an earlier version. */
  public BuildState readStoredState() throws IOException {
    try {
      BuildState state = StateCodec.parseState(Files.readAllBytes(path.resolve("state")));
      int version = state.getFormatVersion();
      // Observations have absolute paths, so a copy of the state would describe the original files.
      if (version < OLDEST_FORMAT_VERSION
          || version > FORMAT_VERSION
          || !state.getWorkspace().getBuildDirectory().equals(path.resolveSibling("").toString())) {
        return BuildState.getDefaultInstance();
      }
      return state;
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      return BuildState.getDefaultInstance();
    }
  }

  /** Returns whether there is a state that another release has written, or a truncated one. */
  public boolean hasForeignState() throws IOException {
    try (FileChannel state = FileChannel.open(path.resolve("state"))) {
      state.position(Math.max(0, state.size() - VERSION_FIELD.size()));
      return !ByteString.readFrom(Channels.newInputStream(state)).equals(VERSION_FIELD);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /**
   * Writes the union of {@code parts}, each of which is a serialized {@link BuildState}, and
   * deletes the summary of the earlier state.
   */
  public void writeState(List<ByteString> parts) throws IOException {
    Files.deleteIfExists(path.resolve("summary"));
    Path temporaryFile = path.resolve("state.tmp");
    try (OutputStream output =
        new BufferedOutputStream(Files.newOutputStream(temporaryFile), Digests.CHUNK_BYTES)) {
      ByteString.copyFrom(parts).writeTo(output);
      VERSION_FIELD.writeTo(output);
    }
    Files.move(temporaryFile, path.resolve("state"), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns an empty summary if it is missing or damaged. */
  public BuildSummary readSummary() throws IOException {
    try {
      CodedInputStream input =
          UnsafeByteOperations.unsafeWrap(Files.readAllBytes(path.resolve("summary")))
              .newCodedInput();
      input.enableAliasing(true);
      return BuildSummary.parseFrom(input);
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      return BuildSummary.getDefaultInstance();
    }
  }

  public void writeSummary(BuildSummary summary) throws IOException {
    Files.write(path.resolve("summary"), summary.toByteArray());
  }

  /** Returns an empty stamp if it is missing or damaged. */
  public ManifestStamp readManifestStamp() throws IOException {
    try {
      return ManifestStamp.parseFrom(Files.readAllBytes(path.resolve("manifest-stamp")));
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      return ManifestStamp.getDefaultInstance();
    }
  }

  public void writeManifestStamp(ManifestStamp stamp) throws IOException {
    Files.move(
        Files.write(path.resolve("manifest-stamp.tmp"), stamp.toByteArray()),
        path.resolve("manifest-stamp"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  /** Stores a blob that the next state refers to. */
  public void writeBlob(Digest digest, ByteString content) throws IOException {
    Path file = resolveBlob(digest);
    // A power loss can have damaged an existing one.
    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), content.toByteArray())) {
      Path temporaryFile = Files.createDirectories(path.resolve("blobs")).resolve("tmp");
      Files.move(
          Files.write(temporaryFile, content.toByteArray()), file, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** Deletes a damaged blob, so that it can be written again. */
  @Override
  public void copyBlob(Digest digest, OutputStream output) throws IOException {
    try (InputStream input = Files.newInputStream(resolveBlob(digest))) {
      Digests.copyAndVerify(input, digest, output);
    } catch (CorruptBlobException e) {
      Files.deleteIfExists(resolveBlob(digest));
      throw e;
    }
  }

  public void retainBlobs(Set<Digest> digests) throws IOException {
    Set<Path> files =
        new HashSet<>(LocalFiles.listChildren(Files.createDirectories(path.resolve("blobs"))));
    digests.forEach(digest -> files.remove(resolveBlob(digest)));
    for (Path file : files) {
      Files.delete(file);
    }
  }

  private Path resolveBlob(Digest digest) {
    return path.resolve("blobs", Digests.toHex(digest));
  }

  @Override
  public void close() throws IOException {
    try (lockFile) {
      LocalFiles.deleteRecursively(path.resolve("staging"));
    }
  }
}
