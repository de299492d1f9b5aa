package dev.freezeframe.coordinator.http;

import static dev.freezeframe.coordinator.http.ApiCluster.ADMIN_TOKEN;
import static dev.freezeframe.coordinator.http.ApiCluster.TIMEOUT;
import static dev.freezeframe.coordinator.http.ApiCluster.createCommand;
import static dev.freezeframe.coordinator.http.ApiCluster.createPlan;
import static dev.freezeframe.coordinator.http.ApiCluster.createTask;
import static dev.freezeframe.coordinator.http.ApiCluster.startRun;
import static dev.freezeframe.coordinator.http.ClientFailures.assertRefused;
import static dev.freezeframe.coordinator.http.ClientFailures.catchFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.cluster.UserRole;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunEvent;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.ClientException.Kind;
import dev.freezeframe.client.DuplexStream;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.ResponseStream;
import dev.freezeframe.client.RunEventStream;
import dev.freezeframe.client.TokenClient;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.User;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.transport.tls.PemFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientFailoverTest {
  private static final Duration SHORT_FAILOVER_TIMEOUT = Duration.ofMillis(500);

  private final AtomicInteger effectCount = new AtomicInteger();
  private final CompletableFuture<Boolean> uploadComplete = new CompletableFuture<>();
  @AutoClose private final ApiCluster cluster = new ApiCluster(this::registerTestRoutes);
  private final FreezeframeClient client = cluster.connect(ADMIN_TOKEN);

  private void registerTestRoutes(Router router) {
    router.addLocalRoute(
        "POST",
        "/slow",
        User.Role.VIEWER,
        exchange -> {
          Thread.sleep(Duration.ofSeconds(1));
          exchange.sendJson(effectCount.incrementAndGet());
        });
    router.post(
        "/lose-reply",
        User.Role.VIEWER,
        exchange -> {
          effectCount.incrementAndGet();
          cluster.getProxy(0).setMode(FaultyProxy.Mode.DROP_REPLIES);
          exchange.sendJson(Map.of());
        });
    router.post(
        "/echo",
        User.Role.VIEWER,
        exchange -> {
          OutputStream output = exchange.startResponse("text/plain");
          exchange.getRequestStream().transferTo(output);
        });
    router.post(
        "/upload",
        User.Role.VIEWER,
        exchange -> {
          try {
            exchange.sendJson(exchange.readBody(1 << 20).length);
            uploadComplete.complete(true);
          } finally {
            uploadComplete.complete(false);
          }
        });
    router.get(
        "/abort",
        User.Role.VIEWER,
        exchange -> {
          try (OutputStream output = exchange.startResponse("text/plain")) {
            output.write(1);
            throw new ApiException(ErrorCode.CONFLICT, "superseded");
          }
        });
  }

  @Test
  void restartWhoseReplyIsLostTakesEffectOnce() {
    String run = startRun(client, "a");
    cluster.getProxy(0).setMode(FaultyProxy.Mode.DROP_REPLIES);
    CompletableFuture<RunStatus> reply =
        CompletableFuture.supplyAsync(
            () ->
                client.restartTask(run, createCommand().setTask("a").setExpectedEpoch(1L).build()));
    await()
        .atMost(TIMEOUT)
        .until(() -> List.copyOf(cluster.log).stream().anyMatch(LogRecord::hasEpochCommand));

    cluster.electLeader(1);

    assertThat(reply.join())
        .extracting(RunStatus::epoch, RunStatus::commandEpoch)
        .containsExactly(2L, 2L);
    assertThat(reply.join().restart().superseded())
        .containsExactly(new RestartResult.SupersededAttempt("a", 1));
  }

  @Test
  void pauseLeavesAStalledLeaderLongBeforeItsTimeout() {
    String run = startRun(client, "a");
    cluster.getProxy(0).setMode(FaultyProxy.Mode.STALL);
    CompletableFuture<RunState> state =
        CompletableFuture.supplyAsync(() -> client.pauseRun(run, createCommand().build()).state());

    cluster.isolateLeaderAndElect(2);

    assertThat(state).succeedsWithin(TIMEOUT.dividedBy(2)).isEqualTo(RunState.FROZEN);
  }

  @Test
  void deposedLeaderServesNoStaleStatusOrRefusal() {
    String run = startRun(client, "a");
    client.pauseRun(run, createCommand().build());
    cluster.isolateLeaderAndElect(1);
    client.resumeRun(run, createCommand().build());
    String laterRun = startRun(client, "b");

    assertThat(cluster.connect(ADMIN_TOKEN).getStatus(run).state()).isEqualTo(RunState.RUNNING);
    assertThat(cluster.connect(ADMIN_TOKEN).pauseRun(laterRun, createCommand().build()).state())
        .isEqualTo(RunState.FROZEN);
  }

  @Test
  void newTokenWorksThroughAReplicaThatHasNotAppliedIt() {
    cluster.isolateLeaderAndElect(1);
    String token =
        new TokenClient(client.getConnection()).createToken("alice", UserRole.VIEWER, false);

    assertThat(cluster.connect(token).listRuns().runs()).isEmpty();
  }

  @Test
  void eventStreamDeliversEveryEpochOnceAcrossAFailover() {
    String run = startRun(client, "a");
    try (RunEventStream events = cluster.connect(ADMIN_TOKEN).openEvents(run)) {
      assertThat(events.readEvent()).containsInstanceOf(RunEvent.StatusChanged.class);
      client.pauseRun(run, createCommand().build());
      cluster.getProxy(0).setMode(FaultyProxy.Mode.STALL);
      cluster.isolateLeaderAndElect(1);
      client.resumeRun(run, createCommand().build());
      client.cancelRun(run);

      assertThat(
              Stream.generate(() -> events.readEvent().orElseThrow())
                  .filter(RunEvent.EpochStarted.class::isInstance)
                  .limit(3))
          .extracting(event -> ((RunEvent.EpochStarted) event).entry().command())
          .containsExactly("pause", "resume", "cancel");
    }
  }

  @Test
  void closingAnEventStreamEndsABlockedRead() {
    String run =
        client
            .submitPlan(
                createPlan(createTask("a")), null, new SubmitOptions(true, OnFailure.STOP, null))
            .run();
    RunEventStream events = client.openEvents(run);
    assertThat(events.readEvent()).isPresent();
    CompletableFuture<Optional<RunEvent>> next = CompletableFuture.supplyAsync(events::readEvent);

    events.close();

    assertThat(next).succeedsWithin(TIMEOUT).isEqualTo(Optional.empty());
  }

  @Test
  void redirectToAnUnconfiguredReplicaIsFollowed() {
    ClientConfig config = cluster.createConfig(ADMIN_TOKEN);
    FreezeframeClient followerClient =
        cluster.connect(config.withEndpoints(List.of(cluster.getProxy(1).getUri())), TIMEOUT);

    assertThat(followerClient.listRuns().runs()).isEqualTo(client.listRuns().runs());
  }

  @Test
  void redirectToAHostOutsideTheCertificateGetsNoToken() {
    cluster.leaderHost = "localhost";
    ClientConfig config = cluster.createConfig(ADMIN_TOKEN);
    FreezeframeClient followerClient =
        cluster.connect(
            config.withEndpoints(List.of(cluster.getProxy(1).getUri())), Duration.ofSeconds(10));

    assertThat(catchFailure(Kind.UNREACHABLE, followerClient::listRuns))
        .hasMessageContaining("its certificate does not match its host name");
  }

  @Test
  void commandThatReachedNoReplicaHadNoEffect() {
    for (int index = 0; index < 3; index++) {
      cluster.getProxy(index).setMode(FaultyProxy.Mode.DROP_REPLIES);
    }
    FreezeframeClient unconnected =
        cluster.connect(cluster.createConfig(ADMIN_TOKEN), SHORT_FAILOVER_TIMEOUT);

    assertThat(catchFailure(Kind.UNREACHABLE, () -> unconnected.cancelRun("r-1")))
        .hasMessageContaining(cluster.getProxy(2).getUri().toString());
  }

  @Test
  void callWithoutRetryHasAnUnknownOutcomeWhenItsReplyIsLost() {
    catchFailure(
        Kind.OUTCOME_UNKNOWN,
        () -> client.getConnection().send(ApiCall.post("/lose-reply").withoutRetry()));

    assertThat(effectCount).hasValue(1);
  }

  @Test
  void callWithoutRetryAwaitsTheReplyOfASlowFollower() {
    cluster.electLeader(1);

    assertThat(client.getConnection().send(ApiCall.post("/slow").withoutRetry(), Integer.class))
        .isEqualTo(1);
  }

  @Test
  void commandWithoutAnIdIsNotRepeatedAfterItsLeaderIsDeposed() {
    String run = startRun(client, "a");
    cluster.isWorkerResponsive = false;
    CommandRequest request =
        new CommandRequest(
            null,
            null,
            null,
            TIMEOUT.toMillis(),
            null,
            null,
            "a",
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null);
    CompletableFuture<ClientException> failure =
        CompletableFuture.supplyAsync(
            () -> catchFailure(Kind.OUTCOME_UNKNOWN, () -> client.restartTask(run, request)));
    await().atMost(TIMEOUT).until(() -> client.getStatus(run).epoch() == 2);

    cluster.electLeader(1);

    assertThat(failure).succeedsWithin(TIMEOUT);
    assertThat(client.getStatus(run).epoch()).isEqualTo(2);
  }

  @Test
  void serverOfAnotherAuthorityIsNotTrusted(@TempDir Path directory) throws IOException {
    Path otherAuthority = directory.resolve("ca.pem");
    PemFiles.writeCertificate(
        otherAuthority, CertificateAuthority.create("other").getCertificate());
    FreezeframeClient otherClient =
        cluster.connect(
            new ClientConfig(
                cluster.createConfig(ADMIN_TOKEN).endpoints(), ADMIN_TOKEN, otherAuthority),
            TIMEOUT);

    assertThat(catchFailure(Kind.UNREACHABLE, otherClient::listRuns))
        .hasMessageContaining("ca_certificate");
  }

  @Test
  void streamedBodyFollowsARedirect() {
    cluster.electLeader(2);

    assertThat(
            client
                .getConnection()
                .send(
                    ApiCall.post("/upload")
                        .withBody("text/plain", output -> output.write(new byte[1 << 20])),
                    Integer.class))
        .isEqualTo(1 << 20);
  }

  @Test
  void oversizedBodyIsRefused() {
    assertRefused(
        "exceeds the limit of 1048576 bytes",
        () ->
            client
                .getConnection()
                .send(ApiCall.post("/upload").withBody("text/plain", new byte[8 << 20])));
  }

  @Test
  void bodyWhoseSourceFailsIsNeverComplete() {
    ApiCall call =
        ApiCall.post("/upload")
            .withBody(
                "text/plain",
                output -> {
                  output.write(new byte[100_000]);
                  throw new IOException("the file has changed");
                });

    assertThatThrownBy(() -> client.getConnection().send(call))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessage("the file has changed");
    assertThat(uploadComplete).succeedsWithin(TIMEOUT).isEqualTo(false);
  }

  @Test
  void abortedReplyFailsInsteadOfEnding() {
    try (ResponseStream reply = client.getConnection().openStream(ApiCall.get("/abort"))) {
      assertThatThrownBy(reply::readAllBytes).isInstanceOf(IOException.class);
    }
  }

  @Test
  void duplexStreamAlternatesDirections() throws IOException {
    cluster.electLeader(1);
    try (DuplexStream stream =
        client.getConnection().openDuplex(ApiCall.post("/echo").withoutRetry())) {
      for (int value = 1; value <= 3; value++) {
        stream.output().write(value);
        stream.output().flush();
        assertThat(stream.input().read()).isEqualTo(value);
      }
      stream.output().close();
      assertThat(stream.input().read()).isEqualTo(-1);
    }
  }
}
