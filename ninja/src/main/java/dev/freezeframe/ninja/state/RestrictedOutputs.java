package dev.freezeframe.ninja.state;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.files.AtomicFiles;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The published outputs whose modes lock out their owner. This user can read them until the
 * instance is closed. One that has another mode by now is the user's, and is left alone.
 */
public final class RestrictedOutputs implements Closeable {
  private final Path recordFile;

  /** By path, the outputs that have their published modes. */
  private final NavigableMap<String, FileEntry> outputs = new TreeMap<>();

  /** By path, the earlier status of those whose modes have been changed. */
  private final NavigableMap<Path, FileStatus> originals = new TreeMap<>();

  public RestrictedOutputs(Path stateDirectory) throws IOException {
    recordFile = getRecordFile(stateDirectory);
    if (!Files.exists(recordFile)) {
      return;
    }
    try {
      for (FileEntry output : readRecord(recordFile)) {
        grantAccess(output);
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  public static boolean hasRecord(Path stateDirectory) {
    return Files.exists(getRecordFile(stateDirectory));
  }

  /**
   * Returns the recorded outputs in the build directory of {@code stateDirectory} that this user
   * cannot read now.
   */
  public static List<Path> listUnreadableOutputs(Path stateDirectory) throws IOException {
    Path recordFile = getRecordFile(stateDirectory);
    if (!Files.isReadable(recordFile)) {
      return List.of();
    }
    return readRecord(recordFile).stream()
        .map(output -> Path.of(output.getPath()))
        .filter(file -> file.startsWith(stateDirectory.resolveSibling("")))
        .filter(
            file ->
                !Files.isReadable(file) || (Files.isDirectory(file) && !Files.isExecutable(file)))
        .toList();
  }

  /** Returns the mode that the file of {@code status} has apart from this instance. */
  public int getMode(FileStatus status) {
    return originals.getOrDefault(status.path(), status).mode();
  }

  /** Call it before {@code changes}, which have absolute paths, are written. */
  public void recordChanges(Collection<FileEntry> changes) throws IOException {
    for (FileEntry change : changes) {
      if (isRestricted(change)) {
        outputs.put(
            change.getPath(),
            FileEntry.newBuilder().setPath(change.getPath()).setMode(change.getMode()).build());
      }
    }
    if (outputs.isEmpty()) {
      Files.deleteIfExists(recordFile);
    } else {
      Directory record = Directory.newBuilder().addAllEntries(outputs.values()).build();
      AtomicFiles.replaceFile(recordFile, file -> Files.write(file, record.toByteArray()));
    }
  }

  /** Call it if {@code file} has been replaced or is to get another mode. */
  public void discardMode(Path file) {
    originals.remove(file);
  }

  @Override
  public void close() throws IOException {
    restoreModesBelow(Path.of("/"));
  }

  /** Call it before {@code directory} gets a mode that may forbid its search. */
  public void restoreModesBelow(Path directory) throws IOException {
    for (FileStatus original : List.copyOf(originals.reversed().values())) {
      Path file = original.path();
      if (!file.startsWith(directory) || file.equals(directory)) {
        continue;
      }
      originals.remove(file);
      if (Files.exists(file, NOFOLLOW_LINKS)
          && FileStatus.readStatus(file).inode() == original.inode()) {
        FileMetadata.setPermissions(file, original.mode());
      }
    }
  }

  private static List<FileEntry> readRecord(Path recordFile) throws IOException {
    try {
      return Directory.parseFrom(Files.readAllBytes(recordFile)).getEntriesList();
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      // The scan then names each file that it cannot read.
      return List.of();
    }
  }

  private void grantAccess(FileEntry output) throws IOException {
    Path file = Path.of(output.getPath());
    if (!Files.exists(file, NOFOLLOW_LINKS)) {
      return;
    }
    FileStatus status = FileStatus.readStatus(file);
    if (!status.isSymbolicLink()
        && (status.mode() & FileMetadata.PERMISSION_BITS) == output.getMode()) {
      outputs.put(output.getPath(), output);
      if (FileMetadata.grantOwnerAccess(file)) {
        originals.put(file, status);
      }
    }
  }

  private static boolean isRestricted(FileEntry entry) {
    int requiredBits =
        FileMetadata.OWNER_READ_BIT | (entry.hasDirectory() ? FileMetadata.OWNER_SEARCH_BIT : 0);
    return entry.hasMode() && (entry.getMode() & requiredBits) != requiredBits;
  }

  private static Path getRecordFile(Path stateDirectory) {
    return stateDirectory.resolve("restricted");
  }
}
