package dev.freezeframe.client.storage;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the next download needs to finish a publication whose process was killed.
 *
 * @param paths the outputs, of which those that are still staged remain to be moved
 * @param isComplete whether these are all outputs of {@code run}
 * @param backupName the name of the {@link BackupDirectory}
 * @param obsoleteSignatures of the files of earlier downloads whose outputs have new versions
 */
record PendingPublication(
    int formatVersion,
    String run,
    Set<String> paths,
    boolean isComplete,
    String backupName,
    Map<String, String> obsoleteSignatures) {
  static final int FORMAT_VERSION = 1;

  /** A task's output can have the name of this record, so it must not leave the directory. */
  boolean isValid() {
    return formatVersion == FORMAT_VERSION
        && backupName.startsWith(BackupDirectory.PREFIX)
        && !backupName.contains("/")
        && paths.stream()
            .flatMap(path -> Arrays.stream(path.split("/", -1)))
            .noneMatch(List.of("", ".", "..")::contains);
  }
}
