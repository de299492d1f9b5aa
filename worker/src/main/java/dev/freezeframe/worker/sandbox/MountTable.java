package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.SpawnActions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The steps that build a sandbox's file system in its mount namespace, in order. */
final class MountTable {
  private final Path baseDirectory;
  private final List<SpawnActions.Source> steps = new ArrayList<>();
  private final List<Path> hostDependencies = new ArrayList<>();

  /** Relative paths in mount options resolve against {@code baseDirectory}. */
  MountTable(Path baseDirectory) {
    this.baseDirectory = baseDirectory;
  }

  /** Creates the mount point {@code directory} in its parent if it is missing, and returns it. */
  Path addDirectory(Path directory) {
    steps.add(actions -> actions.tryCreateDirectory(directory));
    return directory;
  }

  /** Like {@link #addDirectory}, and also creates the missing ancestors. */
  Path addDirectories(Path directory) {
    Path parent = directory.getParent();
    if (parent == null) {
      return directory;
    }
    addDirectories(parent);
    return addDirectory(directory);
  }

  /** Like {@link #addDirectories}, for a mount point of either type. */
  Path addMountPoint(Path path, boolean isDirectory) {
    if (isDirectory) {
      return addDirectories(path);
    }
    addDirectories(path.resolveSibling(""));
    steps.add(actions -> actions.tryCreateFile(path));
    return path;
  }

  /** Creates the symbolic link {@code link} and its ancestors, if they are missing. */
  void addLink(Path link, Path target) {
    addDirectories(link.resolveSibling(""));
    steps.add(actions -> actions.tryCreateLink(link, target));
  }

  /** Records that the mounts are right only while {@code path} names the same file on the host. */
  void addHostDependency(Path path) {
    hostDependencies.add(path);
  }

  List<Path> getHostDependencies() {
    return hostDependencies;
  }

  void addMountMove(Path source, Path target) {
    steps.add(actions -> actions.moveMount(source, target));
  }

  /** Mounts a file system that has no backing device. */
  void addFileSystem(String type, Path target, String options) {
    steps.add(actions -> actions.mountFileSystem(type, target, 0, options));
  }

  void addModeChange(Path path, int mode) {
    steps.add(actions -> actions.setMode(path, mode));
  }

  void addHiddenPath(Path target, Path replacement) {
    steps.add(actions -> actions.hidePath(target, replacement));
  }

  void addProcfs(Path target) {
    steps.add(actions -> actions.mountFileSystem("proc", target, SpawnActions.MOUNT_DATA_ONLY, ""));
  }

  /** Makes {@code source} and the mounts below it visible at {@code target}. */
  void addBindMount(Path source, Path target) {
    steps.add(actions -> actions.bindMount(source.toAbsolutePath(), target));
  }

  void addHostEntry(Path source, Path target, boolean isDirectory) {
    steps.add(actions -> actions.bindHostEntry(source, target, isDirectory));
  }

  void addRootChange(Path newRoot) {
    steps.add(actions -> actions.pivotRoot(newRoot, newRoot.resolve(MountPoints.OLD_ROOT_NAME)));
  }

  void addActions(SpawnActions actions) throws IOException {
    actions.changeDirectory(baseDirectory);
    for (SpawnActions.Source step : steps) {
      step.addActions(actions);
    }
    // Otherwise /proc/1/cwd would lead into a hidden directory.
    actions.changeDirectory(Path.of("/"));
  }
}
