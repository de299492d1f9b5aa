package dev.freezeframe.transport.config;

import java.nio.file.Path;

/**
 * The files of one node. Configuration and keys are outside the data directory, so a node that lost
 * its data keeps its identity.
 */
public record NodeDirectory(Path root) {
  public NodeDirectory {
    root = root.toAbsolutePath().normalize();
  }

  public Path getConfigFile() {
    return root.resolve("node.properties");
  }

  public Path getAuthorityCertificateFile() {
    return root.resolve("ca.pem");
  }

  /** Returns the cluster's signing key, which only coordinators have. */
  public Path getAuthorityKeyFile() {
    return root.resolve("ca-key.pem");
  }

  public Path getCertificateFile() {
    return root.resolve("node.pem");
  }

  public Path getKeyFile() {
    return root.resolve("node-key.pem");
  }

  public Path getDataDirectory() {
    return root.resolve("data");
  }
}
