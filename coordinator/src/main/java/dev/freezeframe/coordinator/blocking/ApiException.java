package dev.freezeframe.coordinator.blocking;

import dev.freezeframe.api.ApiError;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.Json;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Ends a request with an error reply. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final @Nullable Long epoch;

  public ApiException(ErrorCode code, String message) {
    this(code, message, null);
  }

  private ApiException(ErrorCode code, @Nullable String message, @Nullable Long epoch) {
    super(message, null, false, false);
    this.code = code;
    this.epoch = epoch;
  }

  public static ApiException createInvalidRequest(String message) {
    return new ApiException(ErrorCode.INVALID_REQUEST, message);
  }

  /** Returns the reply for {@code failure}, or empty if handlers are not expected to throw it. */
  public static Optional<ApiException> translateFailure(Exception failure) {
    return switch (failure) {
      case ApiException e -> Optional.of(e);
      case RefusalException e -> Optional.of(translateRefusal(e));
      case RpcException e ->
          Optional.of(new ApiException(translateRpcCode(e.getCode()), e.getMessage()));
      case InvalidWorkflowException e ->
          Optional.of(new ApiException(ErrorCode.INVALID_WORKFLOW, e.getMessage(), null));
      default -> Optional.empty();
    };
  }

  private static ApiException translateRefusal(RefusalException refusal) {
    ErrorCode code =
        switch (refusal.getCode()) {
          case NOT_FOUND -> ErrorCode.NOT_FOUND;
          case STALE_EPOCH -> ErrorCode.STALE_EPOCH;
          case INVALID_STATE -> ErrorCode.INVALID_STATE;
          case CONFLICT -> ErrorCode.CONFLICT;
          case NOT_LEADER -> ErrorCode.NOT_LEADER;
        };
    OptionalLong epoch = refusal.getCurrentEpoch();
    return new ApiException(
        code, refusal.getMessage(), epoch.isPresent() ? epoch.getAsLong() : null);
  }

  private static ErrorCode translateRpcCode(RpcErrorCode code) {
    return switch (code) {
      case UNAVAILABLE, TIMEOUT, CANCELLED, RESOURCE_EXHAUSTED, DATA_LOSS ->
          ErrorCode.WORKER_UNAVAILABLE;
      case INVALID_ARGUMENT -> ErrorCode.INVALID_REQUEST;
      case NOT_FOUND -> ErrorCode.NOT_FOUND;
      case NOT_LEADER -> ErrorCode.NOT_LEADER;
      case STALE -> ErrorCode.CONFLICT;
      case FAILED_PRECONDITION -> ErrorCode.INVALID_STATE;
      case UNKNOWN_METHOD, PERMISSION_DENIED, INTERNAL -> ErrorCode.INTERNAL_ERROR;
    };
  }

  public ErrorCode getCode() {
    return code;
  }

  public ApiError toDocument() {
    return new ApiError(Json.formatEnum(code), String.valueOf(getMessage()), epoch);
  }
}
