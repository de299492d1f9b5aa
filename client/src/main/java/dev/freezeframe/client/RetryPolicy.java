package dev.freezeframe.client;

import static java.util.Objects.requireNonNullElse;

import dev.freezeframe.api.ApiError;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.client.ClientException.Kind;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import javax.net.ssl.SSLHandshakeException;

/** Decides after each failed attempt of one call where to try next, or how the call has failed. */
final class RetryPolicy {
  private static final Duration MIN_BACKOFF = Duration.ofMillis(10);
  private static final Duration MAX_BACKOFF = Duration.ofMillis(250);

  /** The backoff is this fraction of the outage so far, so it adds little to a short failover. */
  private static final int BACKOFF_DIVISOR = 25;

  /**
   * A replica that has kept a request for this fraction of the failover timeout was serving it. A
   * follower, or a leader without a quorum, answers sooner.
   */
  private static final int SERVED_TIME_DIVISOR = 5;

  /** The fraction of the failover timeout that remains after a call's first read timeout. */
  private static final int RECONNECTION_TIME_DIVISOR = 3;

  /** Ends a call that makes each leader fail. */
  private static final int MAX_OUTAGE_COUNT = 8;

  private final ApiCall call;
  private final LeaderTracker tracker;
  private final Duration failoverTimeout;
  private final long startNanos = System.nanoTime();
  private final Map<URI, String> failuresByEndpoint = new LinkedHashMap<>();
  private final Set<URI> endpointsRefusingToken = new HashSet<>();
  private final Set<URI> untrustedEndpoints = new HashSet<>();
  private Duration outageStart = Duration.ZERO;
  private Duration attemptStart = Duration.ZERO;
  private int outageCount;
  private int attemptCount;
  private boolean mayHaveTakenEffect;
  private boolean tokenMayBeValid;
  private boolean hasTimedOut;

  RetryPolicy(ApiCall call, LeaderTracker tracker, Duration failoverTimeout) {
    this.call = call;
    this.tracker = tracker;
    this.failoverTimeout = failoverTimeout;
  }

  /** Returns when the next attempt is due, or throws the call's failure. */
  void onConnectionFailure(URI endpoint, Exception failure, boolean requestStarted) {
    mayHaveTakenEffect |= requestStarted && !call.isReadOnly();
    if (failure instanceof SSLHandshakeException
        && failure.getCause() instanceof CertificateException) {
      untrustedEndpoints.add(endpoint);
      recordFailure(
          endpoint,
          "its certificate does not match its host name or ca_certificate: "
              + failure.getMessage());
    } else {
      recordFailure(endpoint, requireNonNullElse(failure.getMessage(), failure.toString()));
    }
    if (requestStarted && failure instanceof SocketTimeoutException) {
      allowReconnection();
    } else if (requestStarted) {
      restartOutageIfServed();
    }
    tracker.skipEndpoint(endpoint);
    if ((requestStarted && !call.isIdempotent())
        || untrustedEndpoints.containsAll(tracker.getEndpoints())) {
      throw createFailure("the connection failed");
    }
    waitForNextAttempt();
  }

  /** Returns when the next attempt is due, or throws the call's failure. */
  void onErrorReply(URI endpoint, int httpStatus, ApiError error, Optional<String> location) {
    recordFailure(endpoint, error.message());
    switch (httpStatus) {
      case 307, 503 -> {
        restartOutageIfServed();
        mayHaveTakenEffect |= error.hasCode(ErrorCode.LEADERSHIP_LOST);
        if (mayHaveTakenEffect && !call.isIdempotent()) {
          throw new ClientException(Kind.OUTCOME_UNKNOWN, error);
        }
        tokenMayBeValid = true;
        location.ifPresentOrElse(
            url -> followRedirect(endpoint, url), () -> tracker.skipEndpoint(endpoint));
      }
      case 401 -> {
        // A follower may not have applied the record that created the token.
        endpointsRefusingToken.add(endpoint);
        tracker.skipEndpoint(endpoint);
      }
      case 429 -> {
        if (getOutage().compareTo(failoverTimeout) >= 0) {
          throw new ClientException(
              mayHaveTakenEffect ? Kind.OUTCOME_UNKNOWN : Kind.REFUSED, error);
        }
      }
      default -> throw new ClientException(classifyError(httpStatus, error), error);
    }
    waitForNextAttempt();
  }

  /**
   * A replica can name one that has joined since the client was configured. That endpoint is tried
   * last, because the configuration may have another address for it. Like any other, it gets the
   * token only after it has shown a certificate of the cluster for its host name.
   */
  private void followRedirect(URI endpoint, String location) {
    URI leader;
    try {
      // The path can have characters that URI refuses.
      leader = ClientConfig.toEndpoint(URI.create(location.replaceFirst("(?<=[^/])/(?!/).*", "")));
    } catch (IllegalArgumentException e) {
      failuresByEndpoint.put(endpoint, "redirects to an invalid location: " + e.getMessage());
      tracker.skipEndpoint(endpoint);
      return;
    }
    if (tracker.getConfiguredEndpoints().contains(leader)) {
      tracker.replaceEndpoint(endpoint, leader);
    } else {
      tracker.addEndpoint(leader);
      tracker.skipEndpoint(endpoint);
    }
  }

  /**
   * A gateway can drop a connection without a reset, which uses up the whole timeout although the
   * cluster is healthy. The call's first timeout therefore leaves time for a new connection.
   */
  private void allowReconnection() {
    if (!hasTimedOut) {
      hasTimedOut = true;
      Duration remaining = failoverTimeout.dividedBy(RECONNECTION_TIME_DIVISOR);
      outageStart =
          Collections.max(
              List.of(outageStart, getElapsed().minus(failoverTimeout).plus(remaining)));
    }
  }

  /** A leader that fails late in a long request begins an outage, whatever preceded the request. */
  private void restartOutageIfServed() {
    Duration elapsed = getElapsed();
    if (elapsed.minus(attemptStart).compareTo(failoverTimeout.dividedBy(SERVED_TIME_DIVISOR)) >= 0
        && ++outageCount <= MAX_OUTAGE_COUNT) {
      outageStart = elapsed;
    }
  }

  private Kind classifyError(int httpStatus, ApiError error) {
    if (error.hasCode(ErrorCode.STALE_EPOCH)) {
      return Kind.STALE_EPOCH;
    }
    if (error.hasCode(ErrorCode.FORBIDDEN)) {
      return Kind.UNAUTHORIZED;
    }
    if (httpStatus >= 500) {
      return call.isReadOnly() ? Kind.UNREACHABLE : Kind.OUTCOME_UNKNOWN;
    }
    return Kind.REFUSED;
  }

  private void recordFailure(URI endpoint, String description) {
    if (attemptCount++ == 0) {
      outageStart = Collections.min(List.of(getElapsed(), call.getServerWait()));
    }
    failuresByEndpoint.put(endpoint, description);
  }

  private void waitForNextAttempt() {
    List<URI> endpoints = tracker.getEndpoints();
    boolean timedOut = getOutage().compareTo(failoverTimeout) >= 0;
    boolean noOtherOpinion = !tokenMayBeValid && failuresByEndpoint.size() == endpoints.size();
    if (endpointsRefusingToken.containsAll(endpoints)
        || (!endpointsRefusingToken.isEmpty() && (noOtherOpinion || timedOut))) {
      // An attempt whose reply was lost may itself have replaced the token.
      throw new ClientException(
          mayHaveTakenEffect ? Kind.OUTCOME_UNKNOWN : Kind.UNAUTHORIZED,
          ApiError.of(ErrorCode.UNAUTHENTICATED, "the token is unknown or has been revoked"));
    }
    if (timedOut) {
      throw createFailure("no leader answered within " + failoverTimeout.toMillis() + " ms");
    }
    try {
      Thread.sleep(
          attemptCount < endpoints.size()
              ? 0
              : Math.clamp(
                  getOutage().toMillis() / BACKOFF_DIVISOR,
                  MIN_BACKOFF.toMillis(),
                  MAX_BACKOFF.toMillis()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createFailure("the request was interrupted");
    }
    attemptStart = getElapsed();
  }

  private Duration getElapsed() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private Duration getOutage() {
    return getElapsed().minus(outageStart);
  }

  private ClientException createFailure(String summary) {
    StringJoiner message =
        new StringJoiner(
            "; ",
            summary + (mayHaveTakenEffect ? ", and the request may have taken effect (" : " ("),
            ")");
    failuresByEndpoint.forEach(
        (endpoint, description) -> message.add(endpoint + ": " + description));
    return new ClientException(
        mayHaveTakenEffect ? Kind.OUTCOME_UNKNOWN : Kind.UNREACHABLE, message.toString());
  }
}
