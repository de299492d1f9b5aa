package dev.freezeframe.cli.node;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.worker.freezer.CgroupTree;
import dev.freezeframe.worker.linux.ProcessTags;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Creates and deletes the cgroup that {@code --cgroup-directory} delegates to each local worker.
 */
final class LocalCgroups {
  private LocalCgroups() {}

  static void createCgroup(LocalNode node) throws IOException {
    Optional<Path> cgroup = findCgroup(node);
    if (cgroup.isPresent()) {
      Files.createDirectories(cgroup.get());
    }
  }

  /** The node must have exited. */
  static void deleteCgroup(LocalNode node) throws IOException {
    Optional<Path> cgroup = findCgroup(node).filter(Files::isDirectory);
    if (cgroup.isEmpty()) {
      return;
    }
    Path dataDirectory = node.directory().getDataDirectory();
    if (Files.exists(dataDirectory)) {
      ProcessTags tags = new ProcessTags(dataDirectory);
      ProcessTags.killProcesses(tags::isWorkerTag);
      CgroupTree.deleteTree(cgroup.get(), tags);
    }
    // The worker with the same ID in another local cluster may still use it.
    if (LocalFiles.listChildren(cgroup.get()).stream().noneMatch(Files::isDirectory)) {
      Files.delete(cgroup.get());
    }
  }

  /** A directory with another name was entered by the user, who then manages it. */
  private static Optional<Path> findCgroup(LocalNode node) throws IOException {
    return Optional.ofNullable(
            NodeProperties.load(node.directory()).entries().get(NodeProperties.CGROUP_DIRECTORY))
        .map(Path::of)
        .filter(cgroup -> cgroup.endsWith(node.id()));
  }
}
