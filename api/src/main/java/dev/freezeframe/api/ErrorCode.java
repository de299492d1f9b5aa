package dev.freezeframe.api;

/** The values of {@link ApiError#error} and their HTTP statuses. */
public enum ErrorCode {
  NOT_LEADER(307),
  INVALID_REQUEST(400),
  INVALID_WORKFLOW(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),
  STALE_EPOCH(409),
  /** The request does not apply in the current state of the run or the cluster. */
  INVALID_STATE(409),
  /** State changed while the request was being served. A new request may succeed. */
  CONFLICT(409),
  REQUEST_TOO_LARGE(413),
  RATE_LIMITED(429),
  INTERNAL_ERROR(500),
  /** A worker that the request needs did not answer. */
  WORKER_UNAVAILABLE(502),
  NO_LEADER(503),
  /** The leader was deposed while it served the request, which may still take effect. */
  LEADERSHIP_LOST(503);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int getHttpStatus() {
    return httpStatus;
  }
}
