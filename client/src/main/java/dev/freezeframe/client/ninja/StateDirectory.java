package dev.freezeframe.client.ninja;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.BuildState;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The directory in which a build directory keeps its state. It is locked until it is closed. */
final class StateDirectory implements Closeable {
  private static final int FORMAT_VERSION = 1;

  private final Path path;
  private final FileChannel lockFile;

  StateDirectory(Path buildDirectory) throws IOException {
    this.path = Files.createDirectories(buildDirectory.resolve(".freezeframe-ninja"));
    this.lockFile =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException("another freezeframe process is building in " + buildDirectory);
    }
  }

  Path getPath() {
    return path;
  }

  Path createEmptyStagingDirectory() throws IOException {
    return LocalFiles.recreateDirectory(path.resolve("staging"));
  }

  /**
   * A state that is missing, damaged or of another version counts as empty, which costs one full
   * build.
   */
  BuildState readState() throws IOException {
    try {
      BuildState state = BuildState.parseFrom(Files.readAllBytes(path.resolve("state")));
      return state.getFormatVersion() == FORMAT_VERSION ? state : BuildState.getDefaultInstance();
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      return BuildState.getDefaultInstance();
    }
  }

  /** Writes the union of {@code parts}, each of which is a serialized {@link BuildState}. */
  void writeState(List<ByteString> parts) throws IOException {
    Path temporaryFile = path.resolve("state.tmp");
    try (OutputStream output =
        new BufferedOutputStream(Files.newOutputStream(temporaryFile), Digests.CHUNK_BYTES)) {
      ByteString.copyFrom(parts).writeTo(output);
      // Last, so that a truncated file has no version.
      BuildState.newBuilder().setFormatVersion(FORMAT_VERSION).build().writeTo(output);
    }
    Files.move(temporaryFile, path.resolve("state"), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void close() throws IOException {
    try (lockFile) {
      LocalFiles.deleteRecursively(path.resolve("staging"));
    }
  }
}
