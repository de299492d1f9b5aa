package dev.freezeframe.cli.cluster;

import dev.freezeframe.cli.node.LocalCluster;
import dev.freezeframe.cli.node.LocalClusterOptions;
import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A local cluster in a temporary directory. Both are removed on close, and on SIGINT or SIGTERM.
 */
public final class TemporaryCluster implements AutoCloseable {
  private final Path directory;
  private final LocalCluster cluster;
  private boolean closed;

  private TemporaryCluster(Path directory) {
    this.directory = directory;
    this.cluster = new LocalCluster(directory);
  }

  /** Creates the directory and starts no node. */
  public static TemporaryCluster create() throws IOException {
    TemporaryCluster cluster = new TemporaryCluster(Files.createTempDirectory("freezeframe-"));
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "temporary-cluster-cleanup"));
    return cluster;
  }

  /** Starts the nodes in the cluster's directory. */
  public interface NodeStarter {
    void startNodes() throws IOException, InterruptedException;
  }

  public void start() throws IOException, InterruptedException {
    startWith(() -> cluster.start(LocalClusterOptions.TEMPORARY));
  }

  /** Holds the lock, so that a cleanup after a signal sees every node that was started. */
  public synchronized void startWith(NodeStarter starter) throws IOException, InterruptedException {
    if (!closed) {
      starter.startNodes();
    }
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getClientConfigFile() {
    return cluster.getClientConfigFile();
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try {
      cluster.stopCluster();
      LocalFiles.deleteRecursively(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
