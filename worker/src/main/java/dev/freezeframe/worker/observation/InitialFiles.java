package dev.freezeframe.worker.observation;

import dev.freezeframe.action.DigestSource;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.worker.linux.FileStatusReader;
import dev.freezeframe.worker.sandbox.TemporaryDirectories;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The files that a task started with: the roots, and the host's files elsewhere. The latter are
 * read after the task has ended, so {@link HostChanges} has to confirm them.
 */
final class InitialFiles {
  /** What is asked several times about each path. */
  private static final class PathState {
    final boolean isHostPath;
    final boolean isOmitted;
    boolean isLinkKnown;
    Optional<FileEntry> link = Optional.empty();

    PathState(boolean isHostPath, boolean isOmitted) {
      this.isHostPath = isHostPath;
      this.isOmitted = isOmitted;
    }
  }

  private final ObservationScope scope;
  private final TemporaryDirectories temporary;
  private final LocalFileView host;
  private final Map<String, PathState> states;
  private final List<String> includedTrees = new ArrayList<>();

  InitialFiles(
      ObservationScope scope,
      TemporaryDirectories temporary,
      DigestSource hostDigests,
      int expectedPathCount) {
    this.states = HashMap.newHashMap(expectedPathCount);
    this.scope = scope;
    this.temporary = temporary;
    var reader = new FileStatusReader();
    this.host =
        new LocalFileView(
            hostDigests,
            path -> temporary.hidesHostPath(path) ? Optional.empty() : reader.findStatus(path));
  }

  /** Returns whether {@code path} was absent for the task, whatever the host has there. */
  boolean isHiddenHostPath(String path) {
    return temporary.hidesHostPath(path)
        && isHostPath(path)
        && !FileTrees.isWithin(path, HostPaths.SANDBOX_ROOT)
        && !scope.preparedDirectories().contains(path);
  }

  ObservationScope getScope() {
    return scope;
  }

  LocalFileView getHost() {
    return host;
  }

  boolean isHostPath(String path) {
    return getState(path).isHostPath;
  }

  FileView selectView(String path) {
    return isHostPath(path) ? host : scope.roots();
  }

  boolean isOmitted(String path) {
    return getState(path).isOmitted;
  }

  /** Returns whether {@code path} is a directory whatever files the task is given. */
  boolean isPreparedDirectory(String path) throws IOException {
    return scope.preparedDirectories().contains(path)
        && (isHostPath(path) || findLinkTarget(path).isEmpty());
  }

  boolean isDirectory(String path) throws IOException {
    return isHostPath(path)
        ? isInProcfs(path) || host.findStatus(path).filter(FileStatus::isDirectory).isPresent()
        : scope.roots().findEntry(path).filter(FileEntry::hasDirectory).isPresent();
  }

  Optional<String> findLinkTarget(String path) throws IOException {
    Optional<FileEntry> link = findLink(path);
    return link.isPresent() && link.get().getPath().equals(path)
        ? Optional.of(link.get().getSymlinkTarget())
        : Optional.empty();
  }

  /** A task can reach such a path only after it has replaced the link with a directory. */
  boolean isBelowLink(String path) throws IOException {
    Optional<FileEntry> link = findLink(path);
    return link.isPresent() && !link.get().getPath().equals(path);
  }

  /** Ends the omission of {@code path} and of everything below it. */
  void includeTree(String path) {
    if (isOmitted(path)) {
      includedTrees.add(path);
      states.keySet().removeIf(known -> FileTrees.isWithin(known, path));
    }
  }

  /** Returns {@code path} and everything below it that is not omitted. No link is followed. */
  List<String> listTree(String path) throws IOException {
    return listTree(path, this::isOmitted);
  }

  /** Like {@link #listTree(String)}, with the omitted paths. */
  List<String> listWholeTree(String path) throws IOException {
    return listTree(path, _ -> false);
  }

  private List<String> listTree(String path, Predicate<String> isSkipped) throws IOException {
    List<String> paths = new ArrayList<>(List.of(path));
    for (int index = 0; index < paths.size(); index++) {
      String parent = paths.get(index);
      if (!isSkipped.test(parent) && isDirectory(parent)) {
        for (FileEntry child : selectView(parent).listEntries(parent)) {
          paths.add(CallArguments.joinPath(parent, child.getPath()));
        }
      }
    }
    return paths;
  }

  private PathState getState(String path) {
    PathState state = states.get(path);
    if (state == null) {
      boolean isHostPath = !scope.roots().covers(path);
      state =
          new PathState(
              isHostPath,
              (scope.isOmitted().test(path)
                      || (isHostPath && (HostPaths.isOmitted(path) || temporary.isPrivate(path))))
                  && includedTrees.stream().noneMatch(tree -> FileTrees.isWithin(path, tree)));
      states.put(path, state);
    }
    return state;
  }

  /** Returns the link at {@code path} or at one of its ancestors, without hashing a host file. */
  private Optional<FileEntry> findLink(String path) throws IOException {
    PathState state = getState(path);
    if (!state.isLinkKnown) {
      state.link = readLink(path);
      state.isLinkKnown = true;
    }
    return state.link;
  }

  private Optional<FileEntry> readLink(String path) throws IOException {
    if (isHostPath(path)
        && (isInProcfs(path)
            || scope.preparedDirectories().contains(path)
            || host.findStatus(path).filter(FileStatus::isSymbolicLink).isEmpty())) {
      return Optional.empty();
    }
    return selectView(path).findEntry(path).filter(FileEntry::hasSymlinkTarget);
  }

  /** The worker's procfs says nothing about the task's. */
  private static boolean isInProcfs(String path) {
    return FileTrees.isWithin(path, "/proc");
  }
}
