package dev.freezeframe.worker.node;

import dev.freezeframe.files.ConfigFiles;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.transport.config.NodeDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds a worker's data directory to one cluster. Another cluster has none of its runs, so it would
 * collect the saved copies.
 */
public final class DataOwner {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataOwner.class);

  private DataOwner() {}

  /** Refuses to join {@code clusterId} with data that is not known to belong to that cluster. */
  public static void checkJoin(NodeDirectory directory, String clusterId) throws IOException {
    Path file = getIdFile(directory);
    if (hasId(directory)) {
      checkId(directory, clusterId);
    } else if (directory.getDataDirectory().resolve("blobs/pins.log").toFile().length() > 0) {
      throw new IOException(
          ("%s holds the data of an unknown cluster. Move or delete it, or, if it belongs to cluster"
                  + " %s, write that ID to %s")
              .formatted(directory.getDataDirectory(), clusterId, file));
    }
  }

  /** Data without an ID belongs to the cluster that the worker is configured for. */
  static void claimDirectory(NodeDirectory directory, String clusterId) throws IOException {
    boolean isClaimed = hasId(directory);
    if (isClaimed) {
      checkId(directory, clusterId);
    }
    try {
      if (isClaimed) {
        // The file may be an unsynced copy from a backup.
        LocalFiles.syncFile(getIdFile(directory));
      } else {
        ConfigFiles.writePublicFile(getIdFile(directory), clusterId + "\n");
      }
    } catch (IOException e) {
      // A worker must start on a full disk. Without the file, checkJoin refuses every cluster.
      LOGGER.warn("cannot write {}", getIdFile(directory), e);
    }
  }

  /** A power loss can leave an unsynced copy of the file empty, or filled with NUL bytes. */
  private static boolean hasId(NodeDirectory directory) throws IOException {
    return Files.exists(getIdFile(directory))
        && !Files.readString(getIdFile(directory)).trim().isEmpty();
  }

  private static void checkId(NodeDirectory directory, String clusterId) throws IOException {
    String ownerId = Files.readString(getIdFile(directory)).strip();
    if (!ownerId.equals(clusterId.strip())) {
      throw new IOException(
          ("%s holds the data of cluster %s, which cluster %s would delete. Move or delete it, or"
                  + " use another directory")
              .formatted(directory.getDataDirectory(), ownerId, clusterId));
    }
  }

  private static Path getIdFile(NodeDirectory directory) {
    return directory.getDataDirectory().resolve("cluster-id");
  }
}
