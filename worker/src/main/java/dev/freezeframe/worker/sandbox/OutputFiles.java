package dev.freezeframe.worker.sandbox;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.worker.linux.OpenFile;
import dev.freezeframe.worker.linux.ReadLease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds out which processes can still write a sandbox's log and outputs. The methods block.
 *
 * @param workingDirectory the directory in which the command starts, as the task sees it
 */
record OutputFiles(SandboxSpecification specification, Path workingDirectory) {
  /** A process that has {@code file} open for writing. */
  record Writer(int pid, Path file) {}

  /**
   * The lease cannot miss a process that forks or forbids inspection, and the search of {@code
   * pids} serves file systems without leases.
   */
  boolean isLogOpen(List<Integer> pids) throws IOException {
    if (ReadLease.isOpenForWriting(specification.logFile())) {
      return true;
    }
    for (int pid : pids) {
      if (isLogWriter(pid)) {
        return true;
      }
    }
    return false;
  }

  boolean isLogWriter(int pid) throws IOException {
    Optional<Object> logKey = findFileKey(specification.logFile());
    return listWritableFiles(pid).stream()
        .anyMatch(file -> logKey.equals(Optional.of(file.fileKey())));
  }

  void appendNotice(String text) throws IOException {
    Files.writeString(
        specification.logFile(), "\n[freezeframe: " + text + "]\n", StandardOpenOption.APPEND);
  }

  /** Searches {@code pids} for a writer of a declared output, or of a file below one. */
  Optional<Writer> findOutputWriter(List<Integer> pids) throws IOException {
    return findWriter(pids, listOutputs());
  }

  /** Like {@link #findOutputWriter}, and includes the overlays, whose changes are all saved. */
  Optional<Writer> findSavedFileWriter(List<Integer> pids) throws IOException {
    List<Path> paths = new ArrayList<>(listOutputs());
    specification.overlays().forEach(overlay -> paths.add(overlay.target()));
    return findWriter(pids, paths);
  }

  private List<Path> listOutputs() {
    return specification.outputs().stream().map(workingDirectory::resolve).toList();
  }

  /** Compares inodes, because links give a file several paths. */
  private static Optional<Writer> findWriter(List<Integer> pids, List<Path> paths)
      throws IOException {
    for (int pid : pids) {
      Set<Object> keys = new HashSet<>();
      paths.forEach(path -> findFileKey(pid, path).ifPresent(keys::add));
      for (OpenFile file : listWritableFiles(pid)) {
        if (keys.contains(file.fileKey()) || isInDirectory(pid, file.path(), keys)) {
          return Optional.of(new Writer(pid, file.path()));
        }
      }
    }
    return Optional.empty();
  }

  /** A deleted file is in no directory. */
  private static boolean isInDirectory(int pid, Path file, Set<Object> directoryKeys) {
    return findFileKey(pid, file).isPresent()
        && Stream.iterate(file, Objects::nonNull, Path::getParent)
            .anyMatch(path -> findFileKey(pid, path).filter(directoryKeys::contains).isPresent());
  }

  private static List<OpenFile> listWritableFiles(int pid) throws IOException {
    return OpenFile.listFiles(pid).stream().filter(OpenFile::writable).toList();
  }

  private static Optional<Object> findFileKey(int pid, Path taskPath) {
    return findFileKey(Path.of("/proc/" + pid + "/root", taskPath.toString()));
  }

  private static Optional<Object> findFileKey(Path file) {
    try {
      return Optional.of(
          Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS).fileKey());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
