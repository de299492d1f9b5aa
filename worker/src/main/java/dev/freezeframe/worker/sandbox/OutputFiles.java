package dev.freezeframe.worker.sandbox;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.worker.linux.OpenFile;
import dev.freezeframe.worker.linux.ProcessTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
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
record OutputFiles(SandboxSpecification specification, Path workingDirectory, LogPipe log) {
  /** A process that has {@code file} open for writing. */
  record Writer(int pid, Path file) {}

  boolean isLogWriter(int pid) throws IOException {
    Optional<Path> name = log.findName();
    return OpenFile.listFiles(pid).stream().anyMatch(file -> name.equals(Optional.of(file.path())));
  }

  /** Returns whether all changes in some directories are saved, as in a Ninja build. */
  boolean savesUndeclaredFiles() {
    return !listSavedDirectories().isEmpty();
  }

  /** Returns whether the task has declared outputs in its private directory, or sends messages. */
  boolean hasPrivateResults() {
    return !savesUndeclaredFiles()
        && (!specification.outputs().isEmpty() || specification.sendsMessages());
  }

  /** Returns whether the task is a Ninja edge. The tests of a build declare no outputs. */
  boolean hasBuildOutputs() {
    return savesUndeclaredFiles() && !specification.outputs().isEmpty();
  }

  /**
   * Returns whether {@code pid} has left both the task's session and its directories, as {@code
   * daemon(3)} does. Of a process that forbids inspection, only the session is known.
   */
  boolean isDaemon(int pid) {
    if (ProcessTable.isInOwnSession(pid)) {
      return false;
    }
    Set<Object> keys = new HashSet<>();
    Stream.concat(Stream.of(workingDirectory), listSavedDirectories().stream())
        .forEach(path -> findFileKey(pid, path).ifPresent(keys::add));
    try {
      return !isInDirectory(pid, Files.readSymbolicLink(Path.of("/proc/" + pid + "/cwd")), keys);
    } catch (IOException _) {
      return true;
    }
  }

  /** Returns a value that differs after any change to the outputs in the private directory. */
  Set<FileStatus> readOutputStatuses() {
    Set<FileStatus> statuses = new HashSet<>();
    for (String output : specification.outputs()) {
      try (Stream<Path> files = Files.walk(specification.hostWorkingDirectory().resolve(output))) {
        for (Iterator<Path> iterator = files.iterator(); iterator.hasNext(); ) {
          statuses.add(FileStatus.readStatus(iterator.next()));
        }
      } catch (IOException | UncheckedIOException _) {
        // The output is missing, unreadable or changing. The save refuses the first two.
      }
    }
    return statuses;
  }

  /** Searches {@code pids} for a writer of a file that is saved, whether declared or not. */
  Optional<Writer> findSavedFileWriter(List<Integer> pids) throws IOException {
    List<Path> paths = new ArrayList<>(listOutputs());
    paths.addAll(listSavedDirectories());
    return findWriter(pids, paths);
  }

  private List<Path> listSavedDirectories() {
    return specification.overlays().stream()
        .map(OverlayMount::target)
        .filter(target -> !target.equals(specification.hostWorkingDirectory()))
        .toList();
  }

  private List<Path> listOutputs() {
    return specification.outputs().stream().map(workingDirectory::resolve).toList();
  }

  /** Compares inodes, because links give a file several paths. */
  private Optional<Writer> findWriter(List<Integer> pids, List<Path> paths) throws IOException {
    for (int pid : pids) {
      Set<Object> keys = new HashSet<>();
      paths.forEach(path -> findFileKey(pid, path).ifPresent(keys::add));
      for (OpenFile file : listWritableFiles(pid)) {
        if (keys.contains(file.fileKey())
            || (isInDirectory(pid, file.path(), keys)
                && !specification.isScratchFile().test(file.path()))) {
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
    return Stream.concat(
            OpenFile.listFiles(pid).stream().filter(OpenFile::writable),
            OpenFile.listWritableMappings(pid).stream()
                .flatMap(
                    path ->
                        findFileKey(pid, path)
                            .map(key -> new OpenFile(path, key, /* writable= */ true))
                            .stream()))
        .toList();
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
