package dev.freezeframe.coordinator.http;

import static org.awaitility.Awaitility.await;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.api.cluster.Tokens;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.control.Coordinator;
import dev.freezeframe.coordinator.control.CoordinatorPorts;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.CoordinatorSettings;
import dev.freezeframe.coordinator.control.Revalidator;
import dev.freezeframe.coordinator.http.metrics.ApiMetrics;
import dev.freezeframe.coordinator.http.routes.CoreRoutes;
import dev.freezeframe.coordinator.reuse.BundleReader;
import dev.freezeframe.coordinator.storage.SourceUploads;
import dev.freezeframe.coordinator.warmup.ScriptedWorker;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.Release;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.protocol.WorkflowSettings;
import dev.freezeframe.transport.HaltingControlThread;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.transport.tls.NodeCredentials;
import dev.freezeframe.transport.tls.PemFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Three real coordinators and HTTPS servers in one process, with one {@link ScriptedWorker}. An
 * in-memory log replaces Raft, and the test chooses the leader.
 */
final class ApiCluster implements AutoCloseable {
  static final String ADMIN_TOKEN = "admin-token";
  static final int NO_LEADER = -1;
  static final String WORKER_ID = "worker-1";
  static final String MACHINE_ID = "machine-1";
  private static final WorkerDescriptor WORKER =
      WorkerDescriptor.newBuilder()
          .setIncarnation(Incarnation.newBuilder().setWorker(WORKER_ID).setNonce(1))
          .setSlots(100_000)
          .setMemoryBytes(1L << 50)
          .setPid(42)
          .setVersion(Release.VERSION)
          .setAddress(WorkerAddress.newBuilder().setWorker(WORKER_ID).setMachine(MACHINE_ID))
          .build();
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** No other batch may be proposed during this delay. */
  volatile Duration freezeCommitDelay = Duration.ZERO;

  private final ScriptedWorker worker =
      new ScriptedWorker(WORKER, new ScriptedWorker.Script() {}, this::sendToLeader);

  /** The host in a redirect. The certificate is for 127.0.0.1 only. */
  volatile String leaderHost = "127.0.0.1";

  /** While false, the worker confirms no directive and reaps no attempt. */
  volatile boolean isWorkerResponsive = true;

  /** While false, a confirmation of leadership is never answered. */
  volatile boolean isQuorumResponsive = true;

  final List<LogRecord> log = Collections.synchronizedList(new ArrayList<>());

  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final ControlThread thread = new HaltingControlThread(executor);
  private final List<Replica> replicas = new ArrayList<>();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final Path caCertificate;
  private volatile int leaderIndex = NO_LEADER;
  private long term;

  ApiCluster(RouteGroup... extraRoutes) {
    try {
      CertificateAuthority authority = CertificateAuthority.create("test");
      caCertificate = Files.createTempFile("ca", ".pem");
      PemFiles.writeCertificate(caCertificate, authority.getCertificate());
      NodeCredentials credentials =
          authority.issueCredentials(
              NodeIdentity.ofCoordinator("coordinator"), List.of("127.0.0.1"));
      for (int index = 0; index < 3; index++) {
        replicas.add(new Replica(index, credentials, List.of(extraRoutes)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    electLeader(0);
  }

  static WorkflowPlan createPlan(TaskPlan.Builder... tasks) {
    return WorkflowPlan.newBuilder()
        .setSettings(WorkflowSettings.newBuilder().setName("test"))
        .addAllTasks(Stream.of(tasks).map(TaskPlan.Builder::build).toList())
        .build();
  }

  static TaskPlan.Builder createTask(String name) {
    return TaskPlan.newBuilder().setName(name).setCommand("true");
  }

  /** Submits independent tasks and returns the run's ID once they have all been assigned. */
  static String startRun(FreezeframeClient client, String... taskNames) {
    String run =
        client
            .submitPlan(
                createPlan(
                    Stream.of(taskNames)
                        .map(ApiCluster::createTask)
                        .toArray(TaskPlan.Builder[]::new)),
                null,
                SubmitOptions.DEFAULT)
            .run();
    await()
        .pollDelay(Duration.ZERO)
        .atMost(TIMEOUT)
        .until(() -> client.getStatus(run).countTasks(TaskStatus.RUNNING) == taskNames.length);
    return run;
  }

  static CommandRequest.Builder createCommand() {
    return CommandRequest.newBuilder().setTimeout(TIMEOUT);
  }

  void electLeader(int index) {
    changeLeader(index, replicas);
  }

  /** Elects a leader without telling the previous one, which keeps believing that it leads. */
  void isolateLeaderAndElect(int index) {
    changeLeader(index, replicas.stream().filter(replica -> replica.index != leaderIndex).toList());
  }

  private void changeLeader(int index, List<Replica> informedReplicas) {
    CompletableFuture.runAsync(
            () -> {
              leaderIndex = index;
              for (Replica replica : informedReplicas) {
                replica.knownLeaderIndex = index;
                replica.coordinator.onLeadershipStopped();
              }
              if (index != NO_LEADER) {
                replicas.get(index).coordinator.onLeadershipStarted(++term);
              }
            },
            executor)
        .join();
  }

  /** Makes a follower apply no further record. */
  void stopApplying(int index) {
    replicas.get(index).isLagging = true;
  }

  FaultyProxy getProxy(int index) {
    return replicas.get(index).proxy;
  }

  ClientConfig createConfig(String token) {
    return new ClientConfig(
        replicas.stream().map(replica -> replica.proxy.getUri()).toList(), token, caCertificate);
  }

  FreezeframeClient connect(String token) {
    return connect(createConfig(token), TIMEOUT);
  }

  FreezeframeClient connect(ClientConfig config, Duration failoverTimeout) {
    try {
      FreezeframeClient client = FreezeframeClient.connect(config, failoverTimeout);
      resources.push(client);
      return client;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws Exception {
    electLeader(NO_LEADER);
    for (AutoCloseable resource : resources) {
      resource.close();
    }
    executor.shutdownNow();
    Files.delete(caCertificate);
  }

  private void sendToLeader(WorkerFrame.Builder frame) {
    if (leaderIndex != NO_LEADER && (isWorkerResponsive || frame.hasHello())) {
      replicas.get(leaderIndex).coordinator.onWorkerFrame(new WorkerId(WORKER_ID), frame.build());
    }
  }

  private final class Replica implements CoordinatorPorts, ReplicaDirectory, SourceUploads {
    final int index;
    final Coordinator coordinator =
        new Coordinator(new CoordinatorSettings(Duration.ofDays(1)), thread, this);
    final Authenticator authenticator;
    final FaultyProxy proxy;
    volatile boolean isLagging;
    volatile int knownLeaderIndex = NO_LEADER;

    Replica(int index, NodeCredentials credentials, List<RouteGroup> extraRoutes)
        throws IOException {
      this.index = index;
      CoordinatorService service = coordinator.getService();
      authenticator = new Authenticator(Tokens.hashToken(ADMIN_TOKEN), service);
      ApiServices services = new ApiServices(service, this, authenticator);
      ApiMetrics metrics = new ApiMetrics(service);
      List<RouteGroup> routes = new ArrayList<>(extraRoutes);
      routes.addAll(List.of(new CoreRoutes(services, this, (_, _) -> List.of()), metrics));
      ApiServer server =
          ApiServer.start(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              credentials,
              services,
              routes,
              metrics);
      resources.push(server);
      proxy = new FaultyProxy(server.getPort());
      resources.push(proxy);
      thread.execute(() -> coordinator.onWorkerConnected(new WorkerId(WORKER_ID)));
    }

    @Override
    public void proposeBatch(RecordBatch batch) {
      if (freezeCommitDelay.isPositive() && batch.getRecords(0).hasFreezeCompletedEpoch()) {
        thread.schedule(freezeCommitDelay, () -> commitBatch(batch));
      } else if (index == leaderIndex) {
        thread.execute(() -> commitBatch(batch));
      }
    }

    private void commitBatch(RecordBatch batch) {
      if (batch.getTerm() == term) {
        log.addAll(batch.getRecordsList());
        replicas.stream()
            .filter(replica -> replica.knownLeaderIndex == leaderIndex && !replica.isLagging)
            .forEach(replica -> replica.coordinator.onCommitted(batch));
      }
    }

    @Override
    public void confirmLeadership(Consumer<Boolean> onResult) {
      if (isQuorumResponsive) {
        thread.execute(() -> onResult.accept(index == leaderIndex));
      }
    }

    @Override
    public void sendToWorker(WorkerId workerId, CoordinatorFrame frame) {
      thread.execute(() -> worker.answerFrame(frame));
    }

    @Override
    public void reachVerdicts(Revalidator.Request request, Consumer<List<Verdict>> onReached) {
      throw new IllegalStateException("a scripted result has no observations to revalidate");
    }

    @Override
    public long getWallTimeMs() {
      return System.currentTimeMillis();
    }

    @Override
    public boolean isLeader() {
      return knownLeaderIndex == index;
    }

    @Override
    public Optional<Map<String, User>> fetchStoredUsers() {
      return Optional.of(coordinator.getService().getUsers());
    }

    @Override
    public boolean hasAppliedLog() {
      return !isLagging;
    }

    @Override
    public Optional<User> fetchConfirmedUser(String tokenHash) throws IOException {
      int known = knownLeaderIndex;
      if (known == NO_LEADER || known != leaderIndex) {
        throw new IOException("no leader answers");
      }
      return replicas.get(known).authenticator.findUser(tokenHash);
    }

    @Override
    public void waitForLeadership(Duration timeout) throws InterruptedException {
      Thread.sleep(Math.min(timeout.toMillis() + 1, 25));
    }

    @Override
    public Optional<URI> findLeaderUri() {
      return Optional.of(knownLeaderIndex)
          .filter(known -> known != NO_LEADER)
          .map(
              known ->
                  URI.create("https://" + leaderHost + ":" + getProxy(known).getUri().getPort()));
    }

    @Override
    public Optional<String> describeStartupWait() {
      return Optional.empty();
    }

    @Override
    public List<NodeInfo> listReplicas() {
      return replicas.stream()
          .map(
              replica ->
                  new NodeInfo(
                      Integer.toString(replica.index),
                      NodeInfo.Role.COORDINATOR,
                      NodeInfo.State.READY,
                      replica.isLeader(),
                      "host-" + replica.index,
                      1L,
                      Release.VERSION,
                      replica.proxy.getUri().toString(),
                      null,
                      Map.of(),
                      null))
          .toList();
    }

    @Override
    public void transferLeadership(String replicaId) {
      electLeader(Integer.parseInt(replicaId));
    }

    @Override
    public SavedBundle getSavedBundle(String uploadId) {
      throw new ApiException(ErrorCode.NOT_FOUND, "there is no upload " + uploadId);
    }

    @Override
    public SavedBundle getReplacements(String uploadId) {
      return getSavedBundle(uploadId);
    }

    @Override
    public BundleReader createBundleReader() {
      return saved ->
          (_, _) -> {
            throw new IOException("no worker stores bundle " + saved.getBundle().getId());
          };
    }
  }
}
