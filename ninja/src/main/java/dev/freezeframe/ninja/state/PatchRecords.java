package dev.freezeframe.ninja.state;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.files.AtomicFiles;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileChange;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.PatchHistory;
import dev.freezeframe.protocol.PatchRecord;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The {@link PatchRecord}s of a build directory, and the content of their original files. */
public final class PatchRecords {
  /** The originals may be files that only their owner could read. */
  private static final int DIRECTORY_MODE = 0700;

  private final Path recordFile;
  private final Path originalsDirectory;
  private final Path stagingDirectory;
  private final String buildDirectory;
  private final Map<String, PatchRecord> records;

  /** A file that is missing, damaged or of another build directory counts as empty. */
  public PatchRecords(Path stateDirectory) throws IOException {
    this.recordFile = stateDirectory.resolve("patches");
    this.originalsDirectory = stateDirectory.resolve("originals");
    this.stagingDirectory = stateDirectory.resolve("staging", "originals");
    this.buildDirectory = stateDirectory.resolveSibling("").toString();
    PatchHistory history = readHistory(recordFile);
    this.records =
        new TreeMap<>(
            history.getBuildDirectory().equals(buildDirectory) ? history.getEdgesMap() : Map.of());
  }

  /** Returns the records by edge name. */
  public Map<String, PatchRecord> getRecords() {
    return records;
  }

  public PatchRecord getRecord(String edge) {
    return records.getOrDefault(edge, PatchRecord.getDefaultInstance());
  }

  /** Returns false if the content of {@code original} is missing or damaged. */
  public boolean hasContent(FileEntry original) throws IOException {
    try {
      if (original.hasFile()) {
        copyContent(original.getFile(), OutputStream.nullOutputStream());
      }
      return true;
    } catch (NoSuchFileException | CorruptBlobException _) {
      return false;
    }
  }

  /** Copies the staged {@code file}, which has the content of {@code original} and any mode. */
  public void addContent(FileEntry original, Path file) throws IOException {
    FileMetadata.setPermissions(Files.createDirectories(originalsDirectory), DIRECTORY_MODE);
    int mode = FileMetadata.readMode(file);
    boolean hasChangedMode = FileMetadata.grantOwnerAccess(file);
    try {
      AtomicFiles.replaceFile(resolveContent(original.getFile()), copy -> Files.copy(file, copy));
    } finally {
      if (hasChangedMode) {
        FileMetadata.setPermissions(file, mode);
      }
    }
  }

  /** Returns a temporary file with the content and the mode of the regular {@code original}. */
  public Path stageOriginal(FileEntry original) throws IOException {
    FileEntry staged = original.toBuilder().setPath(original.getPath().substring(1)).build();
    new TreeWriter(Files.createDirectories(stagingDirectory)).writeEntry(staged, this::copyContent);
    return stagingDirectory.resolve(staged.getPath());
  }

  /** Replaces the stored records, and deletes the content that none of them refers to. */
  public void saveRecords(Map<String, PatchRecord> newRecords) throws IOException {
    if (newRecords.equals(records)) {
      return;
    }
    PatchHistory history =
        PatchHistory.newBuilder().setBuildDirectory(buildDirectory).putAllEdges(newRecords).build();
    AtomicFiles.replaceFile(recordFile, file -> Files.write(file, history.toByteArray()));
    if (Files.isDirectory(originalsDirectory)) {
      Set<Path> unusedFiles = new HashSet<>(LocalFiles.listChildren(originalsDirectory));
      for (PatchRecord record : newRecords.values()) {
        for (FileChange change : record.getChangesList()) {
          if (change.getOriginal().hasFile()) {
            unusedFiles.remove(resolveContent(change.getOriginal().getFile()));
          }
        }
      }
      for (Path file : unusedFiles) {
        Files.delete(file);
      }
    }
  }

  private void copyContent(Digest digest, OutputStream output) throws IOException {
    try (InputStream input = Files.newInputStream(resolveContent(digest))) {
      Digests.copyAndVerify(input, digest, output);
    }
  }

  private Path resolveContent(Digest digest) {
    return originalsDirectory.resolve(Digests.toHex(digest));
  }

  private static PatchHistory readHistory(Path recordFile) throws IOException {
    try {
      return PatchHistory.parseFrom(Files.readAllBytes(recordFile));
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      return PatchHistory.getDefaultInstance();
    }
  }
}
