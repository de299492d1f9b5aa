package dev.freezeframe.client;

import dev.freezeframe.api.ApiError;
import dev.freezeframe.api.Json;

/** A request that the cluster refused or did not answer. */
public final class ClientException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What the caller can conclude from the failure. */
  public enum Kind {
    /** The request was invalid or did not apply, and had no effect. */
    REFUSED,
    /** The expected epoch was not the current one, or a later command has ended the pause. */
    STALE_EPOCH,
    /** The token is unknown or revoked, or its role is insufficient. */
    UNAUTHORIZED,
    /** The leader or a worker that the request needs is unreachable. The request had no effect. */
    UNREACHABLE,
    /** The request may have taken effect, or still may. */
    OUTCOME_UNKNOWN
  }

  private final Kind kind;
  private final transient ApiError error;

  public ClientException(Kind kind, ApiError error) {
    super(error.message());
    this.kind = kind;
    this.error = error;
  }

  /** Creates a failure for which the server sent no error document. */
  public ClientException(Kind kind, String message) {
    this(kind, new ApiError(Json.formatEnum(kind), message, null));
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns the server's error document, or an equivalent one that is named after the kind. */
  public ApiError getError() {
    return error;
  }

  @Override
  public String getMessage() {
    return error.message();
  }
}
