package dev.freezeframe.worker.channel;

import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Topology;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.task.Safepoints;
import dev.freezeframe.task.Task;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.netty.NettyTransport;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.worker.attempt.CopyBudget;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import dev.freezeframe.worker.cut.FakeBackupHost;
import dev.freezeframe.worker.sandbox.SandboxProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Two channel services on loopback, with the task "sender" on one and "receiver" on the other. */
final class WorkerPair implements AutoCloseable {
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);

  /** One worker and its only attempt, whose gate is open in epoch 1. */
  record Node(
      Transport transport,
      WorkerAddress address,
      ChannelService service,
      FakeBackupHost backupHost,
      AttemptId attempt,
      AttemptEndpoint endpoint,
      Path socketPath) {
    Task connect() {
      return Task.connect(Safepoints.PREEMPTIVE, socketPath);
    }

    void freeze(Epoch epoch) {
      endpoint.getTaskEndpoint().closeGate();
      endpoint.getTaskEndpoint().recordCut(epoch);
    }

    /** Returns what the acknowledgement of the recorded cut would carry now. */
    Acknowledgement describeCut(long maxCopyBytes) {
      Acknowledgement.Builder acknowledgement = Acknowledgement.newBuilder();
      endpoint.getTaskEndpoint().describeCut(acknowledgement, new CopyBudget(maxCopyBytes));
      return acknowledgement.build();
    }

    void stop() {
      service.close();
      transport.close();
    }
  }

  final Node sender;
  final Node receiver;
  final Transport coordinator;
  final Path savedLogFile;

  private final CertificateAuthority authority = CertificateAuthority.create("test");
  private final ScheduledExecutorService clockThread = Executors.newSingleThreadScheduledExecutor();
  private final Path directory;

  WorkerPair(Path directory) throws IOException {
    this.directory = directory;
    savedLogFile = directory.resolve("saved-log");
    coordinator = createTransport(NodeIdentity.ofCoordinator("coordinator"));
    sender = startNode(0, Map.of(), Map.of(1, "receiver"));
    receiver = startNode(1, Map.of(0, "sender"), Map.of());
    sender.service().applyTopology(Topology.newBuilder().addPeers(receiver.address()).build());
    updateSource(ChannelSource.newBuilder().setLive(sender.address()));
  }

  void updateSource(ChannelSource.Builder source) {
    receiver
        .endpoint()
        .getTaskEndpoint()
        .updateSource(source.setSender(sender.attempt()).setReceiver(receiver.attempt()).build());
  }

  @Override
  public void close() {
    sender.stop();
    receiver.stop();
    coordinator.close();
    clockThread.shutdownNow();
  }

  private Node startNode(int task, Map<Integer, String> senders, Map<Integer, String> receivers)
      throws IOException {
    String worker = "worker-" + task;
    Transport transport = createTransport(NodeIdentity.ofWorker(worker));
    FakeBackupHost backupHost = new FakeBackupHost();

    ChannelService service =
        ChannelService.start(
            transport,
            directory.resolve(worker),
            (_, _, _) -> Files.newInputStream(savedLogFile),
            backupHost);
    service.extendLease(System.nanoTime() + Duration.ofHours(1).toNanos());
    InetAddress host = InetAddress.getLoopbackAddress();
    WorkerAddress address =
        WorkerAddress.newBuilder()
            .setWorker(worker)
            .setHost(host.getHostAddress())
            .setPort(transport.listen(new InetSocketAddress(host, 0)))
            .build();

    // The host path exceeds the size of a socket address, and the task uses a short one.
    Path socketDirectory = Files.createDirectory(directory.resolve(worker + "x".repeat(150)));
    Path taskDirectory =
        Files.createSymbolicLink(directory.resolve("socket-" + task), socketDirectory);
    AttemptId attempt = Identifiers.createAttemptId("r-1", task, 1);
    var listener = new HealthyClockListener();
    AttemptEndpoint endpoint = service.createEndpoint(attempt, listener);
    listener.endpoint.complete(endpoint.getTaskEndpoint());
    endpoint.getTaskEndpoint().startClock(ROUND_INTERVAL, /* holdsWhenAhead= */ true);
    endpoint.open(senders, receivers, socketDirectory);
    endpoint.markLaunched(
        () -> List.of(new SandboxProcess(7, 1, 'T', "listed at " + System.nanoTime())));
    endpoint.getTaskEndpoint().markLaunched();
    endpoint.getTaskEndpoint().openGate(new TaskEndpoint.Gate(new Epoch(1), Set.of(), false));
    return new Node(
        transport,
        address,
        service,
        backupHost,
        attempt,
        endpoint,
        taskDirectory.resolve(AttemptEndpoint.SOCKET_NAME));
  }

  private Transport createTransport(NodeIdentity identity) throws IOException {
    return NettyTransport.create(authority.issueCredentials(identity, List.of()));
  }

  /**
   * Runs rounds that confirm all time, and expects no other event. Like the leader, it also runs
   * them unasked: a receive that is held for overdue rounds requests none.
   */
  private final class HealthyClockListener implements TaskEndpoint.Listener {
    final CompletableFuture<TaskEndpoint> endpoint = new CompletableFuture<>();

    HealthyClockListener() {
      var _ =
          clockThread.scheduleWithFixedDelay(
              this::runRound, 0, ROUND_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void onClockRoundNeeded() {
      clockThread.execute(this::runRound);
    }

    private void runRound() {
      var _ =
          endpoint.thenAccept(
              requester -> {
                requester.beginClockRound();
                requester.endClockRound(Long.MAX_VALUE);
              });
    }

    @Override
    public void onSafepointCalled(String label, Runnable release) {
      throw new AssertionError("unexpected report of safepoint " + label);
    }

    @Override
    public void onStepBlocked(Epoch epoch) {
      throw new AssertionError("unexpected step in epoch " + epoch);
    }
  }
}
