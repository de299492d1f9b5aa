package dev.freezeframe.worker.observation;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.RootDirectory;
import dev.freezeframe.worker.overlay.Placeholders;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Gives each {@linkplain MissingFiles missing file} its content before a call reaches it. Even a
 * {@code stat} counts, because filling a file changes its ctime and its block count.
 *
 * @param isFreeOfLinks selects paths that are known to lead through no symbolic link
 */
record AccessFiller(MissingFiles files, Predicate<String> isFreeOfLinks) {
  /** The worker's lookup of such a path can fail although the task's succeeds. */
  private static final Pattern PRIVATE_PATH =
      Pattern.compile("/(proc|dev)/(.*/)?(cwd|root|fd/+\\d+)/| \\(deleted\\)/", Pattern.DOTALL);

  /** Returns whether one of the files of {@code accesses} was missing. */
  boolean fillFiles(ObservedCall call, List<FileAccess> accesses, RootDirectory root)
      throws IOException {
    if (call == ObservedCall.READLINK
        || call == ObservedCall.READLINKAT
        || !files.hasMissingFiles()) {
      return false;
    }
    boolean wasMissing = false;
    for (FileAccess access : accesses) {
      if (isPrivatePath(access)) {
        files.fillAllFiles();
        return true;
      }
      wasMissing |=
          switch (access.operation()) {
            case INSPECT, READ, EXECUTE, MODIFY, READ_TREE -> fillFile(access, root);
            case DELETE,
                LIST,
                OVERWRITE,
                START_EMPTY,
                START_EMPTY_AFTER_TEST,
                CREATE_DIRECTORY,
                CREATE_LINK,
                MOVE ->
                false;
          };
    }
    return wasMissing;
  }

  private static boolean isPrivatePath(FileAccess access) {
    String path = access.path();
    return ((path.contains("/proc/") || path.contains("/dev/") || path.contains(")/"))
            && PRIVATE_PATH.matcher(path).find())
        || (access.operation() == FileAccess.Operation.CREATE_LINK
            && Placeholders.PROCESS_LINK_TARGET.matcher(access.operand()).find());
  }

  private boolean fillFile(FileAccess access, RootDirectory root) throws IOException {
    String path = access.path();
    if (access.operation() != FileAccess.Operation.READ_TREE
        && !files.mayHaveName(path.substring(path.lastIndexOf('/') + 1))
        && isFreeOfLinks.test(path)) {
      return false;
    }
    Optional<Descriptor> found = root.resolvePath(path, access.followsLink());
    if (found.isEmpty()) {
      return false;
    }
    try (Descriptor file = found.get()) {
      RootDirectory.FileIdentity identity = root.readIdentity(file);
      if (!identity.isDirectory()) {
        return files.fillFile(identity.inode(), identity.sizeBytes());
      }
      if (access.operation() == FileAccess.Operation.READ_TREE) {
        files.fillDirectory(Files.readSymbolicLink(file.getProcPath()).toString());
      }
      return false;
    }
  }
}
