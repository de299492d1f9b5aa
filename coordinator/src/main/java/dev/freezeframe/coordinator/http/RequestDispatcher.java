package dev.freezeframe.coordinator.http;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.User;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each request through routing, authorization, limits and the leadership check to its
 * handler.
 */
final class RequestDispatcher extends Handler.Abstract {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestDispatcher.class);
  private static final String BEARER_PREFIX = "Bearer ";

  private final Router router;
  private final ApiServices services;
  private final RequestListener listener;
  private final Authorizer authorizer;
  private final ErrorReplies errorReplies;
  private final RequestLimiter limiter = new RequestLimiter(System::nanoTime);

  RequestDispatcher(Router router, ApiServices services, RequestListener listener) {
    this.router = router;
    this.services = services;
    this.listener = listener;
    this.authorizer = new Authorizer(services.authenticator(), services.replicas());
    this.errorReplies = new ErrorReplies(services.replicas());
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    response
        .getHeaders()
        .put(HttpHeader.CACHE_CONTROL, "no-store")
        .put("X-Content-Type-Options", "nosniff");
    try {
      Router.Match match =
          router.findRoute(request.getMethod(), request.getHttpURI().getDecodedPath());
      long startNanos = request.getHeadersNanoTime();
      Request.addCompletionListener(
          request,
          _ ->
              listener.onRequestCompleted(
                  match.route(),
                  response.getStatus(),
                  Duration.ofNanos(System.nanoTime() - startNanos)));
      serveRoute(match, request, response);
      callback.succeeded();
    } catch (IOException | InterruptedException | RuntimeException e) {
      ApiException error =
          ApiException.translateFailure(e).orElseGet(() -> reportUnexpectedFailure(request, e));
      if (response.isCommitted()) {
        callback.failed(new Request.Handler.AbortException(e));
      } else {
        errorReplies.sendError(error, request, response, callback);
      }
    }
    return true;
  }

  private void serveRoute(Router.Match match, Request request, Response response)
      throws IOException, InterruptedException {
    Route route = match.route();
    if (route.requiredRole().isEmpty()) {
      route
          .handler()
          .handleRequest(
              new ApiExchange(
                  request, response, match.pathParameters(), Optional.empty(), () -> false));
      return;
    }
    // Read first, because a replica's users are current only once it leads.
    boolean isLeader = services.replicas().isLeader();
    User user = authorizeRequest(request, route);
    if (route.consistency().requiresLeader() && !isLeader) {
      throw RefusalException.createNotLeader();
    }
    limiter.admitRequest(user.getName());
    try {
      callHandler(
          route,
          new ApiExchange(
              request,
              response,
              match.pathParameters(),
              Optional.of(user),
              services.authenticator().watchRevocation(user)));
    } finally {
      limiter.finishRequest(user.getName());
    }
  }

  private User authorizeRequest(Request request, Route route)
      throws IOException, InterruptedException {
    String header = request.getHeaders().get(HttpHeader.AUTHORIZATION);
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new ApiException(
          ErrorCode.UNAUTHENTICATED, "the header \"Authorization: Bearer TOKEN\" is required");
    }
    String token = header.substring(BEARER_PREFIX.length()).strip();
    return authorizer.authorizeToken(
        token, route.requiredRole().orElseThrow(), route.consistency());
  }

  private void callHandler(Route route, ApiExchange exchange)
      throws IOException, InterruptedException {
    if (route.consistency() == Route.Consistency.CONFIRMED_LEADER) {
      confirmLeadership();
    }
    try {
      route.handler().handleRequest(exchange);
    } catch (RefusalException e) {
      throw route.consistency() == Route.Consistency.LEADER ? verifyRefusal(e) : e;
    } catch (ApiException e) {
      if (route.consistency() == Route.Consistency.LEADER && e.getCode() == ErrorCode.NOT_FOUND) {
        confirmLeadership();
      }
      throw e;
    }
  }

  private RuntimeException verifyRefusal(RefusalException refusal) throws InterruptedException {
    if (refusal.getCode() == RefusalException.Code.NOT_LEADER) {
      // Not a redirect, which a client would follow even if its request has no command ID.
      return new ApiException(
          ErrorCode.LEADERSHIP_LOST,
          "this replica stopped leading during the request, which may still take effect");
    }
    if (refusal.getCode() == RefusalException.Code.NOT_FOUND) {
      // No commit has backed this refusal, and a deposed leader does not know the newest runs.
      confirmLeadership();
    }
    return refusal;
  }

  private void confirmLeadership() throws InterruptedException {
    Futures.await(services.coordinator().confirmLeadership());
  }

  private static ApiException reportUnexpectedFailure(Request request, Exception failure) {
    // An IOException usually means that the client has gone.
    (failure instanceof RuntimeException ? LOGGER.atError() : LOGGER.atDebug())
        .addKeyValue("method", request.getMethod())
        .addKeyValue("path", request.getHttpURI().getPath())
        .setCause(failure)
        .log("request failed");
    return new ApiException(
        ErrorCode.INTERNAL_ERROR,
        failure instanceof IOException && failure.getMessage() != null
            ? failure.getMessage()
            : failure.toString());
  }
}
