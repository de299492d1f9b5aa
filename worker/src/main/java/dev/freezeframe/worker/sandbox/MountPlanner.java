package dev.freezeframe.worker.sandbox;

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
 * <p>Everything that comes from the host is first mounted below {@link #SANDBOX_ROOT}. Only then
 * are paths hidden and overlays moved to their targets, since either can cover the data directory.
 */
final class MountPlanner implements AutoCloseable {
  /** A mount point that any user can create, so that sandboxes need no root file system. */
  static final Path SANDBOX_ROOT = Path.of("/tmp/.freezeframe");

  static final Path WORKING_DIRECTORY = SANDBOX_ROOT.resolve("work");

  private static final Path FILE_SYSTEM_ROOT = Path.of("/");
  private static final Path JVM_STATISTICS_DIRECTORY =
      Path.of("/tmp/hsperfdata_" + System.getProperty("user.name"));
  private static final Pattern OVERLAY_SEPARATORS = Pattern.compile("[,:\"\\\\]");
  private static final int MAX_OPTION_BYTES = 4095;

  private record StagedSkeleton(Path path, Set<MountPoints.Entry> entries) {}

  private final Path dataDirectory;
  private final LauncherOptions.HiddenPaths hiddenPaths;
  private final MountPoints mountPoints;

  /** Only root of the initial user namespace may use the extended attributes "trusted.*". */
  private final boolean hasTrustedAttributes;

  private final Descriptor sandboxRootLock;

  MountPlanner(LauncherOptions options, Path stateDirectory, boolean usesUserNamespace)
      throws IOException {
    this.dataDirectory = options.dataDirectory().toRealPath();
    this.mountPoints = new MountPoints(stateDirectory, Files::isWritable);
    this.hasTrustedAttributes = !usesUserNamespace && isInInitialUserNamespace();
    this.hiddenPaths = options.hiddenPaths();
    createSandboxRoot();
    // Deleting the directory would detach every sandbox's mounts; systemd-tmpfiles honors the lock.
    sandboxRootLock = Descriptor.openFile(SANDBOX_ROOT, Descriptor.Access.READ);
    sandboxRootLock.tryLock(/* exclusive= */ false);
  }

  MountTable planMounts(SandboxSpecification specification) throws IOException {
    createSandboxRoot();
    var table = new MountTable(dataDirectory);
    table.addFileSystem("tmpfs", SANDBOX_ROOT, "mode=755,size=64k");
    table.addBindMount(specification.hostWorkingDirectory(), table.addDirectory(WORKING_DIRECTORY));
    for (ExposedDirectory directory : specification.exposedDirectories()) {
      table.addBindMount(
          directory.hostDirectory(), table.addDirectory(SANDBOX_ROOT.resolve(directory.name())));
    }
    // Sorted, so that a target comes before the targets nested in it.
    Map<Path, Path> overlayByTarget = new TreeMap<>();
    Map<Path, Path> overlayByUpperDirectory = new HashMap<>();
    for (OverlayMount overlay : specification.overlays()) {
      discardVolatileMarker(overlay);
      if (overlay.target().equals(specification.hostWorkingDirectory())) {
        table.addFileSystem("overlay", WORKING_DIRECTORY, formatOverlayOptions(overlay));
      } else {
        Path stagedOverlay = overlayByUpperDirectory.get(overlay.upperDirectory());
        if (stagedOverlay == null) {
          stagedOverlay =
              table.addDirectory(SANDBOX_ROOT.resolve(".overlay-" + overlayByTarget.size()));
          table.addFileSystem("overlay", stagedOverlay, formatOverlayOptions(overlay));
          overlayByUpperDirectory.put(overlay.upperDirectory(), stagedOverlay);
        }
        overlayByTarget.put(
            overlay.target().normalize(), stagedOverlay.resolve(overlay.subdirectory()));
      }
    }
    Map<Path, StagedSkeleton> skeletonByDirectory = stageSkeletons(table, overlayByTarget.keySet());
    hidePaths(table);
    isolateJvmStatistics(table);
    table.addProcfs(Path.of("/proc"));
    attachOverlays(table, overlayByTarget, skeletonByDirectory);
    Optional.ofNullable(skeletonByDirectory.get(FILE_SYSTEM_ROOT))
        .map(StagedSkeleton::path)
        .ifPresent(table::addRootChange);
    return table;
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

  private Map<Path, StagedSkeleton> stageSkeletons(MountTable table, Set<Path> targets)
      throws IOException {
    Map<Path, StagedSkeleton> skeletonByDirectory = new TreeMap<>();
    for (MountPoints.Skeleton skeleton : mountPoints.prepareTargets(targets)) {
      Path stagedSkeleton = SANDBOX_ROOT.resolve(".skeleton-" + skeletonByDirectory.size());
      table.addBindMount(skeleton.hostDirectory(), table.addDirectory(stagedSkeleton));
      skeletonByDirectory.put(
          skeleton.replacedDirectory(), new StagedSkeleton(stagedSkeleton, skeleton.entries()));
    }
    return skeletonByDirectory;
  }

  private void hidePaths(MountTable table) throws IOException {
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
    for (Path path : realPaths) {
      table.addHiddenPath(path, Files.isDirectory(path));
    }
  }

  /**
   * Each JVM keeps a file that is named after its PID, and deletes those of the processes that it
   * cannot see, which are all that run in other namespaces.
   */
  private static void isolateJvmStatistics(MountTable table) {
    if (Files.isDirectory(JVM_STATISTICS_DIRECTORY, LinkOption.NOFOLLOW_LINKS)
        || Files.notExists(JVM_STATISTICS_DIRECTORY, LinkOption.NOFOLLOW_LINKS)) {
      table.addFileSystem("tmpfs", table.addDirectory(JVM_STATISTICS_DIRECTORY), "mode=755");
    }
  }

  private static void attachOverlays(
      MountTable table,
      Map<Path, Path> overlayByTarget,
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
    overlayByTarget.forEach(
        (target, overlay) ->
            table.addBindMount(
                overlay, table.addDirectories(root.resolve(FILE_SYSTEM_ROOT.relativize(target)))));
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

  private static void createSandboxRoot() throws IOException {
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
    sandboxRootLock.close();
  }
}
