package dev.freezeframe.worker.channel;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.OutboundState;
import dev.freezeframe.protocol.Topology;
import dev.freezeframe.protocol.UnreachablePeers;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import dev.freezeframe.worker.channel.endpoint.Endpoint;
import dev.freezeframe.worker.channel.log.LogFiles;
import dev.freezeframe.worker.channel.log.SavedLogFetcher;
import dev.freezeframe.worker.channel.socket.SocketLoop;
import dev.freezeframe.worker.channel.socket.SocketPool;
import dev.freezeframe.worker.channel.socket.TaskSocket;
import dev.freezeframe.worker.cut.BackupHost;
import dev.freezeframe.worker.cut.CutService;
import dev.freezeframe.worker.cut.LocalAttempt;
import dev.freezeframe.worker.sandbox.SandboxProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The channels, task sockets and cuts of one worker. */
public final class ChannelService implements AttemptEndpoint.Factory, AutoCloseable {
  private final SocketLoop loop;
  private final SocketPool sockets;
  private final LogFiles logs;
  private final PeerConnections peers;
  private final CutService cuts;

  private ChannelService(
      Transport transport, Path directory, SavedLogFetcher fetcher, BackupHost backupHost)
      throws IOException {
    this.logs = new LogFiles(directory.resolve("logs"), fetcher);
    this.loop = new SocketLoop();
    this.cuts = CutService.start(transport, logs, directory.resolve("backups"), backupHost);
    this.sockets = new SocketPool(loop, LocalFiles.recreateDirectory(directory.resolve("sockets")));
    this.peers = new PeerConnections(transport, loop, logs);
  }

  /**
   * Registers the channel service and the cut methods with {@code transport}.
   *
   * @param directory holds cut backups, and the live logs and idle sockets, which each start
   *     deletes
   */
  public static ChannelService start(
      Transport transport, Path directory, SavedLogFetcher fetcher, BackupHost backupHost)
      throws IOException {
    return new ChannelService(transport, directory, fetcher, backupHost);
  }

  @Override
  public AttemptEndpoint createEndpoint(AttemptId attempt, TaskEndpoint.Listener listener) {
    return new SocketEndpoint(peers.getHub().createEndpoint(attempt, listener));
  }

  /** Allows delivering and serving messages until a value of {@link System#nanoTime}. */
  public void extendLease(long expiryNanos) {
    peers.getHub().extendLease(expiryNanos);
  }

  /** Replaces the peers that receive cut backups, and by which isolation is judged. */
  public void applyTopology(Topology topology) {
    cuts.setPeers(topology.getPeersList());
    loop.execute(() -> peers.getHub().setPeers(topology.getPeersList()));
    loop.execute(() -> peers.getPartitionDetector().setPeers(topology.getPeersList()));
  }

  /** Tells {@code listener}, on another thread, when the set of unreachable workers changes. */
  public void monitorPartitions(Consumer<UnreachablePeers> listener) {
    loop.execute(() -> peers.getPartitionDetector().setListener(listener));
  }

  /** Connects to {@code worker}, only to learn whether it is reachable. Does not block. */
  public void probeWorker(WorkerAddress worker) {
    peers.probeWorker(worker);
  }

  @Override
  public void close() {
    cuts.close();
    peers.close();
    loop.close();
    logs.close();
  }

  /** A destroy may overtake a blocking call, which then cleans up what it has created. */
  private final class SocketEndpoint implements AttemptEndpoint {
    private final Endpoint endpoint;
    private final LocalAttempt localAttempt;
    private volatile Optional<TaskSocket> socket = Optional.empty();
    private volatile Set<Integer> receivers = Set.of();
    private volatile boolean destroyed;
    private volatile boolean reusesSocket;
    private volatile Runnable logFailureListener = () -> {};
    private volatile Optional<IOException> logFailure = Optional.empty();

    SocketEndpoint(Endpoint endpoint) {
      this.endpoint = endpoint;
      this.localAttempt = cuts.addAttempt(endpoint);
    }

    @Override
    public TaskEndpoint getTaskEndpoint() {
      return endpoint;
    }

    @Override
    public void open(
        Map<Integer, String> senderNames, Map<Integer, String> receiverNames, Path socketDirectory)
        throws IOException {
      socket =
          Optional.of(TaskSocket.listen(sockets, endpoint, socketDirectory.resolve(SOCKET_NAME)));
      receivers = Set.copyOf(receiverNames.keySet());
      if (!receivers.isEmpty()) {
        logs.setFailureListener(endpoint.getAttempt(), this::onLogFailure);
      }
      loop.runAndWait(() -> endpoint.openChannels(senderNames, receiverNames));
      releaseIfDestroyed();
    }

    @Override
    public void markLaunched(Supplier<List<SandboxProcess>> processLister) {
      localAttempt.setProcessLister(processLister);
    }

    @Override
    public void permitSocketReuse() {
      reusesSocket = true;
    }

    @Override
    public Sealed seal() throws IOException {
      Endpoint.FinalState finalState =
          loop.callAndWait(
              () -> {
                socket.ifPresent(TaskSocket::stopServing);
                return endpoint.sealLogs();
              });
      socket.ifPresent(reusesSocket ? TaskSocket::returnToPool : TaskSocket::close);
      if (logFailure.isPresent()) {
        throw logFailure.get();
      }
      Map<Integer, Path> logFiles = new TreeMap<>();
      for (OutboundState channel : finalState.state().getOutboundList()) {
        if (channel.getSentCount() > 0) {
          logFiles.put(
              channel.getReceiver(), logs.getPath(endpoint.getAttempt(), channel.getReceiver()));
        }
      }
      if (!logFiles.isEmpty()) {
        logs.completeLogs(endpoint.getAttempt(), finalState.unspilledChunks());
        releaseIfDestroyed();
      }
      return new Sealed(finalState.state(), logFiles);
    }

    @Override
    public EndpointState sealCounters() {
      return endpoint.sealLogs().state();
    }

    @Override
    public void setLogFailureListener(Runnable listener) {
      logFailureListener = listener;
    }

    @Override
    public void setStoppedByDebugger(boolean stopped) {
      endpoint.setStoppedByDebugger(stopped);
    }

    private void onLogFailure(IOException failure) {
      logFailure = Optional.of(failure);
      logFailureListener.run();
    }

    @Override
    public List<Path> listLogFiles() {
      return receivers.stream()
          .map(receiver -> logs.getPath(endpoint.getAttempt(), receiver))
          .toList();
    }

    @Override
    public boolean isAwaitingMessage() {
      return endpoint.isAwaitingMessage();
    }

    @Override
    public void destroy() {
      peers.getHub().destroyEndpoint(endpoint);
      cuts.removeAttempt(localAttempt);
      destroyed = true;
      releaseIfDestroyed();
    }

    private void releaseIfDestroyed() {
      if (destroyed) {
        socket.ifPresent(TaskSocket::close);
        logs.deleteLogs(endpoint.getAttempt(), receivers);
      }
    }
  }
}
