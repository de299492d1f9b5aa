package dev.freezeframe.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.freezeframe.api.ApiError;
import dev.freezeframe.api.ErrorCode;
import java.io.EOFException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryPolicyTest {
  private static final URI ENDPOINT = URI.create("https://localhost:7401");
  private static final ApiError NOT_LEADER = ApiError.of(ErrorCode.NOT_LEADER, "not the leader");

  @ParameterizedTest
  @CsvSource({"false, UNAUTHORIZED", "true, OUTCOME_UNKNOWN"})
  void reportsRefusedTokenByWhetherAnEarlierAttemptWasSent(
      boolean requestStarted, ClientException.Kind expected) {
    var tracker = new LeaderTracker(List.of(ENDPOINT), /* pool= */ null);
    var policy = new RetryPolicy(ApiCall.post("/v1/runs"), tracker, Duration.ofMinutes(1));
    policy.onConnectionFailure(ENDPOINT, new EOFException(), requestStarted);
    ApiError error = ApiError.of(ErrorCode.UNAUTHENTICATED, "unknown token");

    ClientException failure =
        catchThrowableOfType(
            ClientException.class,
            () -> policy.onErrorReply(ENDPOINT, 401, error, Optional.empty()));

    assertThat(failure.getKind()).isEqualTo(expected);
  }

  @Test
  void retriesALongRequestThatBeganWithARedirect() throws InterruptedException {
    Duration failoverTimeout = Duration.ofSeconds(3);
    var tracker = new LeaderTracker(List.of(ENDPOINT), /* pool= */ null);
    var policy = new RetryPolicy(ApiCall.get("/v1/runs"), tracker, failoverTimeout);
    policy.onErrorReply(ENDPOINT, 307, NOT_LEADER, Optional.of(ENDPOINT + "/v1/runs"));
    Thread.sleep(failoverTimeout);

    assertThatNoException()
        .isThrownBy(() -> policy.onConnectionFailure(ENDPOINT, new EOFException(), true));
  }

  @Test
  void triesTheConfiguredEndpointsBeforeALearnedOneThatIsUnreachable() {
    URI tunnel = URI.create("https://localhost:8401");
    var tracker = new LeaderTracker(List.of(ENDPOINT, tunnel), /* pool= */ null);
    var policy = new RetryPolicy(ApiCall.get("/v1/runs"), tracker, Duration.ofMinutes(1));

    policy.onErrorReply(ENDPOINT, 307, NOT_LEADER, Optional.of("https://internal:7401/v1/a b"));

    assertThat(tracker.getPresumedLeader()).isEqualTo(tunnel);
    assertThat(tracker.getEndpoints()).endsWith(URI.create("https://internal:7401"));
  }

  @Test
  void reconnectsOnceAfterAConnectionHasBeenSilentForTheWholeTimeout() throws InterruptedException {
    Duration failoverTimeout = Duration.ofSeconds(3);
    var tracker = new LeaderTracker(List.of(ENDPOINT), /* pool= */ null);
    var policy = new RetryPolicy(ApiCall.get("/v1/runs"), tracker, failoverTimeout);
    Runnable reportTimeout =
        () -> policy.onConnectionFailure(ENDPOINT, new SocketTimeoutException(), true);
    Thread.sleep(failoverTimeout);
    assertThatNoException().isThrownBy(reportTimeout::run);
    Thread.sleep(failoverTimeout.dividedBy(2));

    ClientException failure = catchThrowableOfType(ClientException.class, reportTimeout::run);

    assertThat(failure.getKind()).isEqualTo(ClientException.Kind.UNREACHABLE);
  }
}
