package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ProcessTags;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A worker's subtree of a delegated cgroup v2 directory, with one child per sandbox. */
public final class CgroupTree implements Closeable {
  private static final String LIMITED_SUFFIX = "-limited";

  private final Path directory;

  /**
   * The parent of the sandboxes with a memory limit, if the kernel enforces those. The others have
   * no memory controller, whose state would outlive them for as long as their files are cached.
   */
  private final Optional<Path> limitedDirectory;

  /** Replaces the worker's subtree, whose processes must be gone, with an empty one. */
  public CgroupTree(Path delegatedDirectory, ProcessTags tags) throws IOException {
    if (!Files.exists(delegatedDirectory.resolve("cgroup.controllers"))
        || !Files.isWritable(delegatedDirectory)) {
      throw new IOException(delegatedDirectory + " is not a writable cgroup v2 directory");
    }
    directory = getDirectory(delegatedDirectory, tags);
    deleteTree(delegatedDirectory, tags);
    Files.createDirectory(directory);
    if (MemoryController.tryEnableInDelegated(delegatedDirectory)) {
      limitedDirectory = Optional.of(Files.createDirectory(getLimitedDirectory(directory)));
      MemoryController.enableForChildren(limitedDirectory.get());
    } else {
      limitedDirectory = Optional.empty();
    }
  }

  /** Deletes the subtree that a killed worker has left. */
  public static void deleteTree(Path delegatedDirectory, ProcessTags tags) throws IOException {
    deleteSubtrees(getDirectory(delegatedDirectory, tags));
  }

  private static void deleteSubtrees(Path directory) throws IOException {
    deleteCgroup(directory);
    deleteCgroup(getLimitedDirectory(directory));
  }

  private static Path getLimitedDirectory(Path directory) {
    return directory.resolveSibling(directory.getFileName() + LIMITED_SUFFIX);
  }

  private static Path getDirectory(Path delegatedDirectory, ProcessTags tags) {
    return delegatedDirectory.resolve("freezeframe-" + tags.getWatchdogTag());
  }

  /** A {@code memoryLimitBytes} of 0 sets no limit. */
  public CgroupFreezer createFreezer(String name, long memoryLimitBytes) throws IOException {
    if (memoryLimitBytes == 0 || limitedDirectory.isEmpty()) {
      return new CgroupFreezer(Files.createDirectories(directory.resolve(name)), false);
    }
    Path cgroup = Files.createDirectories(limitedDirectory.get().resolve(name));
    MemoryController.setLimit(cgroup, memoryLimitBytes);
    return new CgroupFreezer(cgroup, true);
  }

  /** Deletes a cgroup that has no processes, along with its descendants. */
  static void deleteCgroup(Path cgroup) throws IOException {
    if (!Files.exists(cgroup)) {
      return;
    }
    try (DirectoryStream<Path> children = Files.newDirectoryStream(cgroup, Files::isDirectory)) {
      for (Path child : children) {
        deleteCgroup(child);
      }
    }
    Files.delete(cgroup);
  }

  @Override
  public void close() throws IOException {
    deleteSubtrees(directory);
  }
}
