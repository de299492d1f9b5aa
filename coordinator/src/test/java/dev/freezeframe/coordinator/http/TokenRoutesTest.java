package dev.freezeframe.coordinator.http;

import static dev.freezeframe.coordinator.http.ApiCluster.ADMIN_TOKEN;
import static dev.freezeframe.coordinator.http.ApiCluster.TIMEOUT;
import static dev.freezeframe.coordinator.http.ApiCluster.createCommand;
import static dev.freezeframe.coordinator.http.ApiCluster.startRun;
import static dev.freezeframe.coordinator.http.ClientFailures.assertRefused;
import static dev.freezeframe.coordinator.http.ClientFailures.catchFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.freezeframe.api.cluster.DrainStatus;
import dev.freezeframe.api.cluster.TokenInfo;
import dev.freezeframe.api.cluster.TokenRequest;
import dev.freezeframe.api.cluster.Tokens;
import dev.freezeframe.api.cluster.UserRole;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.Priority;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientException.Kind;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.RunEventStream;
import dev.freezeframe.client.TokenClient;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TokenRoutesTest {
  @AutoClose private final ApiCluster cluster = new ApiCluster();
  private final FreezeframeClient admin = cluster.connect(ADMIN_TOKEN);
  private final TokenClient tokens = new TokenClient(admin.getConnection());

  private FreezeframeClient connectAs(String name, UserRole role) {
    return cluster.connect(tokens.createToken(name, role, false));
  }

  @Test
  void rolesLimitWhatATokenPermits() {
    FreezeframeClient viewer = connectAs("dashboard", UserRole.VIEWER);
    FreezeframeClient engineer = connectAs("zoë", UserRole.ENGINEER);
    String run = startRun(engineer, "a");

    assertThat(viewer.getStatus(run).submittedBy()).isEqualTo("zoë");
    assertThat(catchFailure(Kind.UNAUTHORIZED, () -> viewer.pauseRun(run, createCommand().build())))
        .hasMessageContaining("requires the role engineer");
    catchFailure(Kind.UNAUTHORIZED, () -> engineer.startDrain(ApiCluster.MACHINE_ID));
    catchFailure(
        Kind.UNAUTHORIZED,
        () -> new TokenClient(engineer.getConnection()).createToken("zoë", UserRole.ADMIN, true));
  }

  @Test
  void onlyOwnersAndAdministratorsCancelAndDelete() {
    FreezeframeClient nightly = connectAs("nightly", UserRole.ENGINEER);
    FreezeframeClient alice = connectAs("alice", UserRole.ENGINEER);
    FreezeframeClient bob = connectAs("bob", UserRole.ENGINEER);
    assertRefused("co_owner \"bbo\"", () -> submitWithCoOwner(nightly, "bbo"));

    for (FreezeframeClient owner : List.of(nightly, bob, admin)) {
      String run = submitWithCoOwner(nightly, "bob");
      assertThat(catchFailure(Kind.UNAUTHORIZED, () -> alice.cancelRun(run)))
          .hasMessageContaining("belongs to nightly");
      assertThat(alice.pauseRun(run, createCommand().build()).state()).isEqualTo(RunState.FROZEN);
      assertThat(owner.cancelRun(run).state()).isEqualTo(RunState.CANCELLED);
      catchFailure(Kind.UNAUTHORIZED, () -> alice.deleteRun(run));
      owner.deleteRun(run);
    }

    assertThat(admin.listRuns().runs()).isEmpty();
  }

  private static String submitWithCoOwner(FreezeframeClient client, String coOwner) {
    var options =
        new SubmitOptions(false, OnFailure.STOP, null, false, List.of(coOwner), Priority.NORMAL);
    return client
        .submitPlan(ApiCluster.createPlan(ApiCluster.createTask("a")), null, options)
        .run();
  }

  @Test
  void commandWithoutAnEpochNamesTheUserWhoPaused() {
    String run = startRun(admin, "a");
    connectAs("alice", UserRole.ENGINEER).pauseRun(run, createCommand().build());

    assertThat(catchFailure(Kind.STALE_EPOCH, () -> admin.resumeRun(run, createCommand().build())))
        .hasMessageContaining("alice");
  }

  @Test
  void revocationEndsRequestsAndEventStreams() {
    FreezeframeClient alice = connectAs("alice", UserRole.ENGINEER);
    try (RunEventStream events = alice.openEvents(startRun(alice, "a"))) {
      tokens.revokeToken("alice");

      catchFailure(Kind.UNAUTHORIZED, alice::listRuns);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> catchFailure(Kind.UNAUTHORIZED, events::readEvent));
    }
    assertThat(tokens.listTokens().tokens())
        .containsExactly(
            new TokenInfo("admin", UserRole.ADMIN, false, null),
            new TokenInfo("alice", UserRole.ENGINEER, true, null));
  }

  @Test
  void replacedInitialTokenStaysInvalidAfterAFailover() {
    String replacement = tokens.createToken("admin", UserRole.ADMIN, true);
    cluster.electLeader(2);

    catchFailure(Kind.UNAUTHORIZED, admin::listRuns);
    assertThat(new TokenClient(cluster.connect(replacement).getConnection()).getOwnToken().name())
        .isEqualTo("admin");
    assertThat(cluster.log.toString()).doesNotContain(replacement);
  }

  @Test
  void lateCopyOfARequestDoesNotUndoALaterOne() {
    ApiCall rotation =
        ApiCall.put("/v1/tokens/alice")
            .withQuery("command_id", "1")
            .withJson(new TokenRequest(UserRole.VIEWER, Tokens.hashToken("old-token"), true));
    ApiCall revocation = ApiCall.delete("/v1/tokens/alice").withQuery("command_id", "2");
    ApiCall undo =
        ApiCall.delete("/v1/machines/{machine}/drain", ApiCluster.MACHINE_ID)
            .withQuery("command_id", "3");
    List<ApiCall> calls = List.of(rotation, revocation, undo);
    calls.forEach(admin.getConnection()::send);
    FreezeframeClient alice = connectAs("alice", UserRole.VIEWER);
    admin.startDrain(ApiCluster.MACHINE_ID);
    cluster.electLeader(2);

    calls.forEach(admin.getConnection()::send);

    catchFailure(Kind.UNAUTHORIZED, cluster.connect("old-token")::listRuns);
    assertThat(alice.getDrainStatus(ApiCluster.MACHINE_ID).state())
        .isEqualTo(DrainStatus.State.DRAINED);
  }

  @Test
  void unsafeChangesAreRefused() {
    assertRefused("last admin token", () -> tokens.revokeToken("admin"));
    assertRefused("last admin token", () -> tokens.createToken("admin", UserRole.VIEWER, true));
    assertRefused("already has a token", () -> tokens.createToken("admin", UserRole.ADMIN, false));
    assertRefused("user name", () -> tokens.createToken("two words", UserRole.VIEWER, false));
    assertRefused("no user", () -> tokens.revokeToken("nobody"));
  }
}
