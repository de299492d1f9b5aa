package dev.freezeframe.worker.freezer;

import dev.freezeframe.worker.linux.ProcessTags;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A worker's subtree of a delegated cgroup v2 directory, with one child per sandbox. */
public final class CgroupTree implements Closeable {
  private final Path directory;

  /** Replaces the worker's subtree, whose processes must be gone, with an empty one. */
  public CgroupTree(Path delegatedDirectory, ProcessTags tags) throws IOException {
    if (!Files.exists(delegatedDirectory.resolve("cgroup.controllers"))
        || !Files.isWritable(delegatedDirectory)) {
      throw new IOException(delegatedDirectory + " is not a writable cgroup v2 directory");
    }
    directory = getDirectory(delegatedDirectory, tags);
    deleteCgroup(directory);
    Files.createDirectory(directory);
  }

  /** Deletes the subtree that a killed worker has left. */
  public static void deleteTree(Path delegatedDirectory, ProcessTags tags) throws IOException {
    deleteCgroup(getDirectory(delegatedDirectory, tags));
  }

  private static Path getDirectory(Path delegatedDirectory, ProcessTags tags) {
    return delegatedDirectory.resolve("freezeframe-" + tags.getWatchdogTag());
  }

  public CgroupFreezer createFreezer(String name) throws IOException {
    return new CgroupFreezer(Files.createDirectories(directory.resolve(name)));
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
    deleteCgroup(directory);
  }
}
