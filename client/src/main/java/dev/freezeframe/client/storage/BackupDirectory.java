package dev.freezeframe.client.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The entries that one download has moved out of its way, at their paths. */
final class BackupDirectory {
  static final String PREFIX = ".freezeframe-replaced-";

  private final LongPaths files;
  private final Path root;
  private final Path backup;
  private final Map<String, String> obsoleteSignatures;
  private final Set<String> obsoletePrefixes;

  BackupDirectory(Path outputDirectory, PendingPublication publication, LongPaths files) {
    this.files = files;
    this.root = outputDirectory;
    this.backup = outputDirectory.resolve(publication.backupName());
    this.obsoleteSignatures = publication.obsoleteSignatures();
    this.obsoletePrefixes =
        obsoleteSignatures.keySet().stream()
            .flatMap(OutputDirectory::listPrefixes)
            .collect(Collectors.toSet());
  }

  Path getPath() {
    return backup;
  }

  /** Deletes the superseded outputs and the entries that have come back identical. */
  void deleteObsoleteFiles() throws IOException {
    if (Files.isDirectory(backup, NOFOLLOW_LINKS)) {
      deleteObsoleteFiles(backup, /* hasNewParent= */ true);
    }
  }

  /** {@code hasNewParent} says whether the parent is a real directory among the new files too. */
  private void deleteObsoleteFiles(Path entry, boolean hasNewParent) throws IOException {
    String relativePath = backup.relativize(entry).toString();
    Path path = files.shortenPath(entry);
    Path newVersion = files.shortenPath(root.resolve(backup.relativize(entry)));
    if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
      boolean hasNewVersion = hasNewParent && Files.isDirectory(newVersion, NOFOLLOW_LINKS);
      for (Path child : files.listChildren(entry)) {
        deleteObsoleteFiles(child, hasNewVersion);
      }
      if ((hasNewVersion || obsoletePrefixes.contains(relativePath))
          && LocalFiles.listChildren(path).isEmpty()) {
        Files.delete(path);
      }
    } else if (DownloadRecord.isUnedited(path, obsoleteSignatures.getOrDefault(relativePath, ""))) {
      Files.delete(path);
    } else if (hasNewParent && haveSameContent(path, newVersion)) {
      // This may be the user's own file, whose content a power loss must not take.
      LocalFiles.syncFile(newVersion);
      Files.delete(path);
    }
  }

  private static boolean haveSameContent(Path first, Path second) throws IOException {
    return Files.isRegularFile(first, NOFOLLOW_LINKS)
        && Files.isRegularFile(second, NOFOLLOW_LINKS)
        && Files.isReadable(first)
        && Files.isReadable(second)
        && Files.mismatch(first, second) < 0;
  }
}
