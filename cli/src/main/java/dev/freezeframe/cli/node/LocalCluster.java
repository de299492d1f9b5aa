package dev.freezeframe.cli.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.files.LocalFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A cluster on loopback in which each node is its own process, with its own directory. */
public final class LocalCluster {
  private static final Pattern NODE_ID = Pattern.compile("(coordinator|worker)-[0-9]+");
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration START_TIMEOUT_PER_NODE = Duration.ofSeconds(1);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final ClusterDirectory directory;

  /** A file lock does not exclude threads, such as a shutdown hook that stops the cluster. */
  private final Semaphore threadPermit = new Semaphore(1);

  public LocalCluster(Path directory) {
    this.directory = new ClusterDirectory(directory);
  }

  public Path getClientConfigFile() {
    return directory.getClientConfigFile();
  }

  /** Creates missing nodes, starts those that are down, and returns all once they are ready. */
  public List<NodeInfo> start(LocalClusterOptions options)
      throws IOException, InterruptedException {
    try (PortReservations ports = new PortReservations()) {
      Map<LocalNode, ProcessHandle> processes = new LinkedHashMap<>();
      try (var _ = lockDirectory()) {
        new LocalProvisioner(directory, options, ports).createMissingNodes();
        for (LocalNode node : listNodes()) {
          Optional<ProcessHandle> running = node.findProcess();
          processes.put(node, running.isPresent() ? running.get() : node.startProcess());
        }
        waitUntilLocked(processes);
      }
      return waitUntilReady(processes);
    }
  }

  /** Stops every node, and with the workers their tasks. Returns the IDs of those that ran. */
  public List<String> stopCluster() throws IOException, InterruptedException {
    try (var _ = lockDirectory()) {
      List<LocalNode> running = new ArrayList<>();
      for (LocalNode node : listNodes()) {
        if (node.findProcess().filter(ProcessHandle::destroy).isPresent()) {
          running.add(node);
        }
      }
      long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
      for (LocalNode node : running) {
        while (node.findProcess().isPresent()) {
          if (System.nanoTime() - deadlineNanos > 0) {
            node.findProcess().ifPresent(ProcessHandle::destroyForcibly);
          }
          Thread.sleep(POLL_INTERVAL);
        }
      }
      for (LocalNode node : listNodes()) {
        LocalCgroups.deleteCgroup(node);
      }
      return running.stream().map(LocalNode::id).toList();
    }
  }

  /** Until a node has taken its lock, a concurrent start or stop would not see it. */
  private static void waitUntilLocked(Map<LocalNode, ProcessHandle> processes)
      throws IOException, InterruptedException {
    for (Map.Entry<LocalNode, ProcessHandle> entry : processes.entrySet()) {
      while (entry.getValue().isAlive() && entry.getKey().findProcess().isEmpty()) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private List<NodeInfo> waitUntilReady(Map<LocalNode, ProcessHandle> processes)
      throws IOException, InterruptedException {
    Duration timeout = START_TIMEOUT.plus(START_TIMEOUT_PER_NODE.multipliedBy(processes.size()));
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (FreezeframeClient client =
        FreezeframeClient.connect(
            ClientConfig.load(getClientConfigFile()), Duration.ofSeconds(2))) {
      String waitReason;
      do {
        checkProcessesAlive(processes);
        try {
          List<NodeInfo> nodes = client.listNodes().nodes();
          List<String> pendingIds =
              processes.entrySet().stream()
                  .filter(
                      entry -> nodes.stream().noneMatch(node -> isReady(node, entry.getValue())))
                  .map(entry -> entry.getKey().id())
                  .toList();
          if (pendingIds.isEmpty()) {
            return nodes;
          }
          waitReason = "waiting for " + String.join(", ", pendingIds);
        } catch (ClientException e) {
          if (e.getKind() == ClientException.Kind.UNAUTHORIZED) {
            throw e;
          }
          waitReason = e.getMessage();
        }
        Thread.sleep(POLL_INTERVAL);
      } while (System.nanoTime() - deadlineNanos < 0);
      throw new CommandException(
          ExitCode.TIMED_OUT,
          "not_ready",
          "the cluster in %s is not ready after %d s: %s"
              .formatted(directory.root(), timeout.toSeconds(), waitReason));
    }
  }

  /** Compares PIDs, because the leader may still list a killed incarnation as ready. */
  private static boolean isReady(NodeInfo node, ProcessHandle process) {
    return Objects.equals(node.pid(), process.pid())
        && (node.state() == NodeInfo.State.READY || node.state() == NodeInfo.State.DRAINING);
  }

  private static void checkProcessesAlive(Map<LocalNode, ProcessHandle> processes)
      throws IOException {
    for (Map.Entry<LocalNode, ProcessHandle> entry : processes.entrySet()) {
      LocalNode node = entry.getKey();
      if (!entry.getValue().isAlive()) {
        throw new IOException(
            node.id() + " has exited. " + node.getLogFile() + " ends with:\n" + node.readLogTail());
      }
    }
  }

  private List<LocalNode> listNodes() throws IOException {
    List<LocalNode> nodes = new ArrayList<>();
    for (Path child : LocalFiles.listChildren(directory.root())) {
      Matcher id = NODE_ID.matcher(String.valueOf(child.getFileName()));
      if (id.matches() && Files.exists(directory.getNodeDirectory(id.group()).getConfigFile())) {
        nodes.add(new LocalNode(id.group(), id.group(1), directory.getNodeDirectory(id.group())));
      }
    }
    return nodes;
  }

  /** Excludes other processes and threads that start or stop nodes, until the result is closed. */
  private Closeable lockDirectory() throws IOException, InterruptedException {
    Path file = Files.createDirectories(directory.root()).resolve("local.lock");
    threadPermit.acquire();
    try {
      FileChannel channel = FileChannel.open(file, CREATE, WRITE).lock().channel();
      return () -> {
        try {
          channel.close();
        } finally {
          threadPermit.release();
        }
      };
    } catch (IOException e) {
      threadPermit.release();
      throw e;
    }
  }
}
