package dev.freezeframe.worker.observation;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.RootDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Gives each {@linkplain MissingFiles missing file} its content before a call reaches it. Even a
 * {@code stat} counts, because filling a file changes its ctime and its block count. It follows a
 * path as the worker sees it, which a link into procfs or a concurrent change can defeat.
 *
 * @param isFreeOfLinks selects paths that are known to lead through no symbolic link
 */
record AccessFiller(MissingFiles files, Predicate<String> isFreeOfLinks) {
  void fillFiles(ObservedCall call, List<FileAccess> accesses, RootDirectory root)
      throws IOException {
    if (call != ObservedCall.READLINK && call != ObservedCall.READLINKAT) {
      for (FileAccess access : accesses) {
        if (needsContent(access.operation())) {
          fillFile(access, root);
        }
      }
    }
  }

  private static boolean needsContent(FileAccess.Operation operation) {
    return switch (operation) {
      case INSPECT, READ, EXECUTE, MODIFY, READ_TREE -> true;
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

  void fillFile(FileAccess access, RootDirectory root) throws IOException {
    String path = access.path();
    boolean isTree = access.operation() == FileAccess.Operation.READ_TREE;
    if (!files.hasMissingFiles()
        || (!isTree
            && !files.mayHaveName(path.substring(path.lastIndexOf('/') + 1))
            && isFreeOfLinks.test(path))) {
      return;
    }
    Optional<Descriptor> found = root.resolvePath(path, access.followsLink());
    if (found.isEmpty()) {
      return;
    }
    try (Descriptor file = found.get()) {
      RootDirectory.FileIdentity identity = root.readIdentity(file);
      if (!identity.isDirectory()) {
        files.fillFile(identity.inode(), identity.sizeBytes());
      } else if (isTree) {
        files.fillDirectory(Files.readSymbolicLink(file.getProcPath()).toString());
      }
    }
  }
}
