package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.sandbox.TemporaryDirectories.SHARED_MEMORY;
import static dev.freezeframe.worker.sandbox.TemporaryDirectories.TMP;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Decides the mounts of a sandbox's namespace.
 *
 * <p>Everything that comes from the host is first mounted below the future {@link #SANDBOX_ROOT}.
 * Only then are host directories covered, since any of them can contain the data directory.
 *
 * <p>Each mount point belongs to the sandbox or is one of {@link MountTable#getHostDependencies}.
 * Those of hidden paths are the exception: their loss cannot change the task's own files.
 */
final class MountPlanner implements AutoCloseable {
  static final Path SANDBOX_ROOT = TMP.resolve(".freezeframe");

  static final Path WORKING_DIRECTORY = SANDBOX_ROOT.resolve("work");

  private static final Path FILE_SYSTEM_ROOT = Path.of("/");
  private static final Path PROCFS = Path.of("/proc");

  /** Where the private {@code /tmp} is assembled. No source of a mount can be below it. */
  private static final Path STAGING_DIRECTORY = PROCFS;

  private static final Path NULL_DEVICE = Path.of("/dev/null");
  private static final int TEMPORARY_DIRECTORY_MODE = 01777;
  private static final Pattern OVERLAY_SEPARATORS = Pattern.compile("[,:\"\\\\]");
  private static final int MAX_OPTION_BYTES = 4095;

  private record StagedSkeleton(Path path, Set<MountPoints.Entry> entries) {}

  /** What is to appear at a target, by its path below {@link #SANDBOX_ROOT}. */
  private record StagedSource(Path path, boolean isDirectory) {}

  private final Path dataDirectory;
  private final LauncherOptions.HiddenPaths hiddenPaths;
  private final MountPoints mountPoints;

  /** Only root of the initial user namespace may use the extended attributes "trusted.*". */
  private final boolean hasTrustedAttributes;

  private final boolean hasSharedMemoryDirectory = Files.isDirectory(SHARED_MEMORY);
  private final Descriptor dataDirectoryLock;

  MountPlanner(LauncherOptions options, Path stateDirectory, boolean usesUserNamespace)
      throws IOException {
    this.dataDirectory = options.dataDirectory().toRealPath();
    this.mountPoints = new MountPoints(stateDirectory, Files::isWritable);
    this.hasTrustedAttributes = !usesUserNamespace && isInInitialUserNamespace();
    this.hiddenPaths = options.hiddenPaths();
    // The lock keeps systemd-tmpfiles out of a data directory below /tmp or /var/tmp.
    dataDirectoryLock = Descriptor.openFile(dataDirectory, Descriptor.Access.READ);
    dataDirectoryLock.tryLock(/* exclusive= */ false);
  }

  MountTable planMounts(SandboxSpecification specification) throws IOException {
    var table = new MountTable(dataDirectory);
    TemporaryDirectories temporary = specification.temporaryDirectories();
    Path stagedRoot = stageSandboxRoot(table, temporary);
    table.addBindMount(
        specification.hostWorkingDirectory(),
        table.addDirectory(stagedRoot.resolve(WORKING_DIRECTORY.getFileName())));
    for (ExposedDirectory directory : specification.exposedDirectories()) {
      table.addBindMount(
          directory.hostDirectory(), table.addDirectory(stagedRoot.resolve(directory.name())));
    }
    Map<Path, StagedSource> sourceByTarget = stageOverlays(table, stagedRoot, specification);
    Set<Path> overlayTargets = Set.copyOf(sourceByTarget.keySet());
    Map<Path, StagedSkeleton> skeletonByDirectory =
        stageSkeletons(table, stagedRoot, overlayTargets, temporary);
    // This comes first, so that a shared directory keeps its hidden paths hidden.
    hidePaths(table, stagedRoot, temporary);
    Map<Path, Path> targetByLink = new HashMap<>();
    for (Path path : temporary.sharedPaths()) {
      // The task's own files take precedence, and the host's directories are not covered.
      if (overlayTargets.stream().noneMatch(path::startsWith)
          && !path.equals(TMP)
          && !path.equals(SHARED_MEMORY)) {
        table.addHostDependency(path);
        if (Files.isSymbolicLink(path)) {
          targetByLink.put(path, Files.readSymbolicLink(path));
        } else {
          sourceByTarget.put(path, stageSharedPath(table, stagedRoot, path, sourceByTarget.size()));
        }
      }
    }
    coverTemporaryDirectories(table, temporary);
    table.addProcfs(PROCFS);
    attachSources(table, sourceByTarget, skeletonByDirectory);
    // After the mounts, whose targets must not be looked up through a link.
    targetByLink.forEach(table::addLink);
    Optional.ofNullable(skeletonByDirectory.get(FILE_SYSTEM_ROOT))
        .map(StagedSkeleton::path)
        .ifPresent(table::addRootChange);
    return table;
  }

  /** Returns where {@link #SANDBOX_ROOT} is until {@link #coverTemporaryDirectories}. */
  private static Path stageSandboxRoot(MountTable table, TemporaryDirectories temporary)
      throws IOException {
    Path stagedRoot = STAGING_DIRECTORY.resolve(SANDBOX_ROOT.getFileName());
    if (!temporary.isPrivate(TMP.toString())) {
      createSandboxRootOnHost();
      table.addHostDependency(SANDBOX_ROOT);
      stagedRoot = SANDBOX_ROOT;
    } else if (temporary.hostDirectory().isPresent()) {
      table.addBindMount(temporary.hostDirectory().get(), STAGING_DIRECTORY);
    } else {
      table.addFileSystem(
          "tmpfs", STAGING_DIRECTORY, "mode=%o".formatted(TEMPORARY_DIRECTORY_MODE));
    }
    // It also holds /dev/shm and the hidden directories, since a tmpfs costs more than a bind
    // mount.
    table.addFileSystem("tmpfs", table.addDirectory(stagedRoot), "mode=755");
    return stagedRoot;
  }

  private void coverTemporaryDirectories(MountTable table, TemporaryDirectories temporary) {
    if (temporary.isPrivate(TMP.toString())) {
      table.addMountMove(STAGING_DIRECTORY, TMP);
      table.addHostDependency(TMP);
    }
    if (hasSharedMemoryDirectory && temporary.isPrivate(SHARED_MEMORY.toString())) {
      Path directory = table.addDirectory(SANDBOX_ROOT.resolve(".shm"));
      table.addModeChange(directory, TEMPORARY_DIRECTORY_MODE);
      table.addBindMount(directory, SHARED_MEMORY);
      table.addHostDependency(SHARED_MEMORY);
    }
  }

  /** The result is sorted, so that a target comes before the targets nested in it. */
  private Map<Path, StagedSource> stageOverlays(
      MountTable table, Path stagedRoot, SandboxSpecification specification) throws IOException {
    Map<Path, StagedSource> sourceByTarget = new TreeMap<>();
    Map<Path, String> nameByUpperDirectory = new HashMap<>();
    for (OverlayMount overlay : specification.overlays()) {
      discardVolatileMarker(overlay);
      if (overlay.target().equals(specification.hostWorkingDirectory())) {
        table.addFileSystem(
            "overlay",
            stagedRoot.resolve(WORKING_DIRECTORY.getFileName()),
            formatOverlayOptions(overlay));
        continue;
      }
      String name = nameByUpperDirectory.get(overlay.upperDirectory());
      if (name == null) {
        name = ".overlay-" + sourceByTarget.size();
        table.addFileSystem(
            "overlay", table.addDirectory(stagedRoot.resolve(name)), formatOverlayOptions(overlay));
        nameByUpperDirectory.put(overlay.upperDirectory(), name);
      }
      sourceByTarget.put(
          overlay.target().normalize(),
          new StagedSource(
              SANDBOX_ROOT.resolve(name).resolve(overlay.subdirectory()), /* isDirectory= */ true));
    }
    return sourceByTarget;
  }

  private static StagedSource stageSharedPath(
      MountTable table, Path stagedRoot, Path path, int index) {
    var source = new StagedSource(SANDBOX_ROOT.resolve(".host-" + index), Files.isDirectory(path));
    table.addBindMount(
        path,
        table.addMountPoint(stagedRoot.resolve(source.path().getFileName()), source.isDirectory()));
    return source;
  }

  boolean hasTrustedAttributes() {
    return hasTrustedAttributes;
  }

  /** After a write-back error, the kernel refuses volatile mounts until a sync has reported it. */
  void recoverFromFailure(Exception failure) {
    if (ErrnoException.isCauseOf(failure, ErrnoException::isIoError)) {
      try (Descriptor directory = Descriptor.openFile(dataDirectory, Descriptor.Access.READ)) {
        directory.acknowledgeWriteErrors();
      } catch (ErrnoException e) {
        failure.addSuppressed(e);
      }
    }
  }

  /** Provides the mount points that {@code targets} need in the host's directories. */
  private Map<Path, StagedSkeleton> stageSkeletons(
      MountTable table, Path stagedRoot, Set<Path> targets, TemporaryDirectories temporary)
      throws IOException {
    Set<Path> hostTargets = new HashSet<>(targets);
    hostTargets.removeIf(
        target ->
            temporary.isPrivate(target.toString())
                || TemporaryDirectories.isNested(target, targets));
    Map<Path, StagedSkeleton> skeletonByDirectory = new TreeMap<>();
    for (MountPoints.Skeleton skeleton : mountPoints.prepareTargets(hostTargets)) {
      String name = ".skeleton-" + skeletonByDirectory.size();
      table.addBindMount(skeleton.hostDirectory(), table.addDirectory(stagedRoot.resolve(name)));
      skeletonByDirectory.put(
          skeleton.replacedDirectory(),
          new StagedSkeleton(SANDBOX_ROOT.resolve(name), skeleton.entries()));
      table.addHostDependency(skeleton.replacedDirectory());
      hostTargets.removeIf(skeleton::providesMountPoint);
    }
    hostTargets.forEach(table::addHostDependency);
    return skeletonByDirectory;
  }

  private void hidePaths(MountTable table, Path stagedRoot, TemporaryDirectories temporary)
      throws IOException {
    // Children first, because a hidden directory has no mount points.
    Set<Path> realPaths = new TreeSet<>(Comparator.reverseOrder());
    for (Path path : hiddenPaths.listPaths()) {
      try {
        realPaths.add(path.toRealPath());
      } catch (NoSuchFileException _) {
        // A path such as the join token can be deleted at any time, also before its mount.
        realPaths.add(path.toAbsolutePath());
      }
    }
    realPaths.removeIf(path -> temporary.hidesHostPath(path.toString()));
    int index = 0;
    for (Path path : realPaths) {
      table.addHiddenPath(
          path,
          Files.isDirectory(path)
              ? table.addDirectory(stagedRoot.resolve(".empty-" + index++))
              : NULL_DEVICE);
    }
  }

  private static void attachSources(
      MountTable table,
      Map<Path, StagedSource> sourceByTarget,
      Map<Path, StagedSkeleton> skeletonByDirectory) {
    Path root =
        Optional.ofNullable(skeletonByDirectory.get(FILE_SYSTEM_ROOT))
            .map(StagedSkeleton::path)
            .orElse(FILE_SYSTEM_ROOT);
    for (Map.Entry<Path, StagedSkeleton> entry : skeletonByDirectory.entrySet()) {
      Path directory = entry.getKey();
      Path skeleton = entry.getValue().path();
      for (MountPoints.Entry child : entry.getValue().entries()) {
        if (child.linkTarget().isEmpty()) {
          table.addHostEntry(
              directory.resolve(child.name()), skeleton.resolve(child.name()), child.isDirectory());
        }
      }
      if (!directory.equals(FILE_SYSTEM_ROOT)) {
        table.addBindMount(
            skeleton, table.addDirectories(root.resolve(FILE_SYSTEM_ROOT.relativize(directory))));
      }
    }
    sourceByTarget.forEach(
        (target, source) ->
            table.addBindMount(
                source.path(),
                table.addMountPoint(
                    root.resolve(FILE_SYSTEM_ROOT.relativize(target)), source.isDirectory())));
  }

  private String formatOverlayOptions(OverlayMount overlay) throws IOException {
    List<String> lowerDirectories = new ArrayList<>();
    for (Path directory : overlay.lowerDirectories()) {
      lowerDirectories.add(formatLayer(directory));
    }
    // Without "volatile", every unmount would sync the whole file system of the upper directory.
    // The disabled features would leave files in it that are incomplete without the lower layers.
    // A lower directory can be renamed only with redirects, which "userxattr" rules out.
    String options =
        "volatile,index=off,metacopy=off,lowerdir="
            + String.join(":", lowerDirectories)
            + ",upperdir="
            + formatLayer(overlay.upperDirectory())
            + ",workdir="
            + formatLayer(overlay.workDirectory())
            + (hasTrustedAttributes ? ",redirect_dir=on" : ",redirect_dir=nofollow,userxattr");
    if (options.getBytes(UTF_8).length > MAX_OPTION_BYTES) {
      throw new IOException(
          "the paths of the %d layers of overlay %s exceed %d bytes"
              .formatted(lowerDirectories.size(), overlay.target(), MAX_OPTION_BYTES));
    }
    return options;
  }

  private static boolean isInInitialUserNamespace() throws IOException {
    Path userMap = Path.of("/proc/self/uid_map");
    return Files.notExists(userMap)
        || Files.readString(userMap).matches("\\s*0\\s+0\\s+4294967295\\s*");
  }

  /** A volatile mount leaves a marker that forbids mounting the same directories again. */
  private static void discardVolatileMarker(OverlayMount overlay) throws IOException {
    Path kernelDirectory = overlay.workDirectory().resolve("work");
    if (Files.exists(kernelDirectory)) {
      // The kernel gives it mode 0, and Files.move requires write access to a directory.
      Files.setPosixFilePermissions(kernelDirectory, PosixFilePermissions.fromString("rwx------"));
      Files.move(kernelDirectory, kernelDirectory.resolveSibling("used-" + UUID.randomUUID()));
    }
  }

  /** A relative path keeps the length and punctuation of the data directory out of the options. */
  private String formatLayer(Path directory) throws IOException {
    String relativePath = dataDirectory.relativize(directory.toRealPath()).toString();
    if (OVERLAY_SEPARATORS.matcher(relativePath).find()) {
      throw new IOException(
          "the overlay layer " + directory + " contains a comma, colon, quote or backslash");
    }
    return relativePath;
  }

  private static void createSandboxRootOnHost() throws IOException {
    if (Files.isDirectory(SANDBOX_ROOT, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    try {
      Files.createDirectory(SANDBOX_ROOT);
      Files.setPosixFilePermissions(SANDBOX_ROOT, PosixFilePermissions.fromString("rwxr-xr-x"));
    } catch (FileAlreadyExistsException e) {
      if (!Files.isDirectory(SANDBOX_ROOT, LinkOption.NOFOLLOW_LINKS)) {
        throw new IOException(
            "the mount point " + SANDBOX_ROOT + " exists but is not a directory", e);
      }
    }
  }

  @Override
  public void close() {
    dataDirectoryLock.close();
  }
}
