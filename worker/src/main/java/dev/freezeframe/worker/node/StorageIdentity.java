package dev.freezeframe.worker.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.transport.config.NodeDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Identifies where a worker runs by facts that a copy of its directory does not share.
 *
 * @param fileSystemId equal for workers whose data directories are on one file system
 * @param installationId equal for incarnations that lock the same directory, and of which each
 *     finds the processes of its predecessors
 */
record StorageIdentity(String fileSystemId, String installationId) {
  /** {@code host} distinguishes virtual machines that were resumed from one memory image. */
  static StorageIdentity read(NodeDirectory directory, String host) throws IOException {
    String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
    Path dataDirectory = directory.getDataDirectory().toRealPath();
    return new StorageIdentity(
        hashValues(List.of(host, bootId, Files.getAttribute(dataDirectory, "unix:dev"))),
        hashValues(
            List.of(
                host,
                bootId,
                Files.readSymbolicLink(Path.of("/proc/self/ns/pid")),
                Files.getAttribute(Path.of("/proc/self"), "unix:uid"),
                dataDirectory,
                Files.getAttribute(directory.root(), "unix:dev"),
                Files.getAttribute(directory.root(), "unix:ino"))));
  }

  private static String hashValues(List<Object> values) {
    return UUID.nameUUIDFromBytes(values.toString().getBytes(UTF_8)).toString();
  }
}
