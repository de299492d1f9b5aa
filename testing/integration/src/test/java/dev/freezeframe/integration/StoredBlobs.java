package dev.freezeframe.integration;

import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads and damages the blob stores of a local cluster from outside. */
record StoredBlobs(TestCluster cluster, List<ClusterNode> workers) {
  StoredBlobs(TestCluster cluster) {
    this(cluster, cluster.listWorkers());
  }

  Path getDataDirectory(String worker) {
    return cluster.getDirectory().resolve(worker).resolve("data");
  }

  /** Returns every worker's files of the blobs whose SHA-256 starts with {@code prefix}. */
  List<Path> listFiles(String prefix) throws IOException {
    List<Path> files = new ArrayList<>();
    for (ClusterNode worker : workers) {
      try (DirectoryStream<Path> matches =
          Files.newDirectoryStream(
              getDataDirectory(worker.id()).resolve("blobs/objects"), prefix + "*")) {
        matches.forEach(files::add);
      }
    }
    return files;
  }

  static void corruptFile(Path file) throws IOException {
    Files.write(file, new byte[Math.toIntExact(Files.size(file))]);
  }
}
