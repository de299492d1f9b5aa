package dev.freezeframe.bazel;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Any;
import dev.freezeframe.api.ApiError;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.bazel.wire.Rpc;
import dev.freezeframe.client.ClientException;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Turns failures into the status codes that the Remote Execution API prescribes. */
final class Statuses {
  /** Keeps a status, which may quote a request, below the size limit of gRPC's headers. */
  private static final int MAX_DESCRIPTION_LENGTH = 600;

  private static final int MAX_VIOLATION_COUNT = 1000;

  private Statuses() {}

  static StatusRuntimeException createInvalidArgument(String message) {
    return Status.INVALID_ARGUMENT.withDescription(message).asRuntimeException();
  }

  static Status translateFailure(Throwable failure) {
    Status status =
        switch (failure) {
          case StatusRuntimeException e -> e.getStatus();
          case CompletionException e -> translateFailure(requireNonNull(e.getCause()));
          case UncheckedIOException e -> translateFailure(requireNonNull(e.getCause()));
          case MissingBlobsException e -> Status.NOT_FOUND.withDescription(e.getMessage());
          case ClientException e -> translateRefusal(e).withDescription(e.getMessage());
          case IOException e when isDiskFull(e) ->
              Status.RESOURCE_EXHAUSTED.withDescription(
                  "the gateway's spool is full: " + e.getMessage());
          default -> Status.INTERNAL.withDescription("the gateway failed: " + failure);
        };
    String description = status.getDescription();
    return description == null || description.length() <= MAX_DESCRIPTION_LENGTH
        ? status
        : status.withDescription(description.substring(0, MAX_DESCRIPTION_LENGTH) + "...");
  }

  /** The JDK reports ENOSPC and EDQUOT only as text, and the launcher fixes the locale. */
  private static boolean isDiskFull(IOException failure) {
    return Stream.of("No space left on device", "Disk quota exceeded")
        .anyMatch(String.valueOf(failure.getMessage())::contains);
  }

  private static Status translateRefusal(ClientException refusal) {
    ApiError error = refusal.getError();
    if (error.hasCode(ErrorCode.UNAUTHENTICATED)) {
      return Status.UNAUTHENTICATED;
    }
    if (error.hasCode(ErrorCode.RATE_LIMITED)) {
      return Status.RESOURCE_EXHAUSTED;
    }
    if (Stream.of(
            ErrorCode.INVALID_REQUEST, ErrorCode.INVALID_WORKFLOW, ErrorCode.REQUEST_TOO_LARGE)
        .anyMatch(error::hasCode)) {
      return Status.INVALID_ARGUMENT;
    }
    return switch (refusal.getKind()) {
      case UNAUTHORIZED -> Status.PERMISSION_DENIED;
      case UNREACHABLE, OUTCOME_UNKNOWN -> Status.UNAVAILABLE;
      case REFUSED, STALE_EPOCH -> Status.FAILED_PRECONDITION;
    };
  }

  static Rpc.Status.Builder toMessage(Status status) {
    return Rpc.Status.newBuilder()
        .setCode(status.getCode().value())
        .setMessage(Objects.requireNonNullElse(status.getDescription(), ""));
  }

  /** Returns the status on which a client uploads the blobs and executes the action again. */
  static Rpc.Status.Builder describeMissingInputs(MissingBlobsException missing) {
    Rpc.PreconditionFailure.Builder failure = Rpc.PreconditionFailure.newBuilder();
    missing.getDigests().stream()
        .limit(MAX_VIOLATION_COUNT)
        .forEach(
            digest ->
                failure
                    .addViolationsBuilder()
                    .setType("MISSING")
                    .setSubject("blobs/" + WireDigests.formatDigest(digest)));
    return toMessage(Status.FAILED_PRECONDITION.withDescription(missing.getMessage()))
        .addDetails(Any.pack(failure.build()));
  }
}
