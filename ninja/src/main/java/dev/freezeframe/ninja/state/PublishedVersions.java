package dev.freezeframe.ninja.state;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.files.AtomicFiles;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.PublicationRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The versions that publications have written. They are saved before they are written, so the
 * record also covers an interrupted publication. Without it every version counts as the user's.
 */
public final class PublishedVersions {
  private final Path recordFile;
  private final String runKey;
  private final boolean hasRecordOfRun;
  private final Map<String, List<FileEntry>> runVersions = new HashMap<>();
  private final Map<String, FileEntry> earlierVersions = new HashMap<>();

  /** The serialized record of those {@link #earlierVersions} whose paths exist. */
  private final ByteString retainedVersions;

  /** {@code runKey} identifies one run of one submission. */
  public PublishedVersions(Path stateDirectory, String runKey) throws IOException {
    this.recordFile = getRecordFile(stateDirectory);
    this.runKey = runKey;
    PublicationRecord record = readRecord(recordFile);
    this.hasRecordOfRun = record.getRunKey().equals(runKey);
    record.getEarlierVersionsList().forEach(entry -> earlierVersions.put(entry.getPath(), entry));

    Set<String> edited = Set.copyOf(record.getEditedPathsList());
    for (FileEntry entry : record.getRunVersionsList()) {
      if (hasRecordOfRun) {
        addRunVersion(entry);
      } else if (!edited.contains(entry.getPath())) {
        earlierVersions.put(entry.getPath(), entry);
      }
    }
    this.retainedVersions =
        PublicationRecord.newBuilder()
            .addAllEarlierVersions(
                earlierVersions.values().parallelStream()
                    .filter(PublishedVersions::isFileOrLink)
                    .filter(entry -> Files.exists(Path.of(entry.getPath()), NOFOLLOW_LINKS))
                    .toList())
            .build()
            .toByteString();
  }

  /** Returns the last file or link that any run has written at each path. */
  public static List<FileEntry> listWrittenFiles(Path stateDirectory) throws IOException {
    PublicationRecord record = readRecord(getRecordFile(stateDirectory));
    Map<String, FileEntry> versions = new HashMap<>();
    Stream.concat(record.getEarlierVersionsList().stream(), record.getRunVersionsList().stream())
        .forEach(entry -> versions.put(entry.getPath(), entry));
    return versions.values().stream().filter(PublishedVersions::isFileOrLink).toList();
  }

  public boolean hasRecordOfRun() {
    return hasRecordOfRun;
  }

  /** Returns the paths that an earlier publication of the same run has changed. */
  public Set<String> listRunPaths() {
    return runVersions.keySet();
  }

  public List<FileEntry> listRunVersions(String path) {
    return runVersions.getOrDefault(path, List.of());
  }

  /** Returns the file or link that the last of the other runs has written at {@code path}. */
  public List<FileEntry> listEarlierVersions(String path) {
    return Stream.ofNullable(earlierVersions.get(path))
        .filter(PublishedVersions::isFileOrLink)
        .toList();
  }

  public void saveVersions(List<FileEntry> added) throws IOException {
    added.forEach(this::addRunVersion);
    PublicationRecord record =
        PublicationRecord.newBuilder()
            .setRunKey(runKey)
            .addAllRunVersions(runVersions.values().stream().flatMap(List::stream).toList())
            .build();
    byte[] bytes = retainedVersions.concat(record.toByteString()).toByteArray();
    AtomicFiles.replaceFile(recordFile, file -> Files.write(file, bytes));
  }

  private void addRunVersion(FileEntry entry) {
    List<FileEntry> versions = runVersions.computeIfAbsent(entry.getPath(), _ -> new ArrayList<>());
    FileEntry version =
        entry.toBuilder().clearModifiedTimeNs().clearInlineContent().clearPacked().build();
    versions.remove(version);
    versions.add(version);
  }

  private static Path getRecordFile(Path stateDirectory) {
    return stateDirectory.resolve("publication");
  }

  private static PublicationRecord readRecord(Path recordFile) throws IOException {
    try {
      return PublicationRecord.parseFrom(Files.readAllBytes(recordFile));
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      return PublicationRecord.getDefaultInstance();
    }
  }

  private static boolean isFileOrLink(FileEntry entry) {
    return entry.hasFile() || entry.hasSymlinkTarget();
  }
}
