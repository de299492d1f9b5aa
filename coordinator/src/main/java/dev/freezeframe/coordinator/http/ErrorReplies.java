package dev.freezeframe.coordinator.http;

import static java.util.Objects.requireNonNullElse;

import dev.freezeframe.api.ApiError;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.coordinator.blocking.ApiException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;

/** Writes error documents, and sends the clients of a follower to the leader. */
final class ErrorReplies {
  private final ReplicaDirectory replicas;

  ErrorReplies(ReplicaDirectory replicas) {
    this.replicas = replicas;
  }

  void sendError(ApiException error, Request request, Response response, Callback callback) {
    response.getHeaders().remove(HttpHeader.CONTENT_LENGTH);
    ApiException reply =
        error.getCode() == ErrorCode.NOT_LEADER ? prepareRedirect(request, response) : error;
    switch (reply.getCode()) {
      case UNAUTHENTICATED -> response.getHeaders().put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
      case RATE_LIMITED, NO_LEADER, LEADERSHIP_LOST ->
          response.getHeaders().put(HttpHeader.RETRY_AFTER, "1");
      default -> {}
    }
    // Jetty closes a connection whose request body is unread, which the reply must announce.
    if (!request.consumeAvailable()) {
      response.getHeaders().put(HttpHeader.CONNECTION, "close");
    }
    response.setStatus(reply.getCode().getHttpStatus());
    writeDocument(reply.toDocument(), response, callback);
  }

  private ApiException prepareRedirect(Request request, Response response) {
    Optional<URI> leader = replicas.isLeader() ? Optional.empty() : replicas.findLeaderUri();
    if (leader.isEmpty()) {
      return new ApiException(
          ErrorCode.NO_LEADER,
          replicas
              .describeStartupWait()
              .orElse("this replica knows of no leader that has a quorum"));
    }
    response
        .getHeaders()
        .put(HttpHeader.LOCATION, leader.get() + request.getHttpURI().getPathQuery());
    return new ApiException(ErrorCode.NOT_LEADER, "the leader is " + leader.get());
  }

  /** Replaces Jetty's HTML page for a request that reached no route, such as a malformed one. */
  static boolean handleServerError(Request request, Response response, Callback callback) {
    ErrorCode code =
        HttpStatus.isClientError(response.getStatus())
            ? ErrorCode.INVALID_REQUEST
            : ErrorCode.INTERNAL_ERROR;
    Object message =
        requireNonNullElse(
            request.getAttribute(ErrorHandler.ERROR_MESSAGE),
            HttpStatus.getMessage(response.getStatus()));
    writeDocument(ApiError.of(code, message.toString()), response, callback);
    return true;
  }

  private static void writeDocument(ApiError document, Response response, Callback callback) {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, MediaTypes.JSON);
    response.write(true, ByteBuffer.wrap(Json.toBytes(document)), callback);
  }
}
