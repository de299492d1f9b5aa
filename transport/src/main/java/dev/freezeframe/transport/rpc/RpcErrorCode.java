package dev.freezeframe.transport.rpc;

/** Why a call or stream failed. Codes travel by name. */
public enum RpcErrorCode {
  /** The peer is unreachable or the connection broke. The handler may have run. */
  UNAVAILABLE,
  /** The timeout passed. The handler may have run. */
  TIMEOUT,
  /** One end closed the stream early, or the calling thread was interrupted. */
  CANCELLED,
  UNKNOWN_METHOD,
  PERMISSION_DENIED,
  INVALID_ARGUMENT,
  NOT_FOUND,
  /** The coordinator that was called is not the leader. */
  NOT_LEADER,
  /** The request names a superseded attempt, or an old epoch or incarnation. */
  STALE,
  FAILED_PRECONDITION,
  RESOURCE_EXHAUSTED,
  /** Data failed verification. */
  DATA_LOSS,
  /** The handler threw something other than an {@link RpcException}. */
  INTERNAL;

  /** Maps a code that only a newer peer knows to {@link #INTERNAL}. */
  static RpcErrorCode parseName(String name) {
    try {
      return valueOf(name);
    } catch (IllegalArgumentException _) {
      return INTERNAL;
    }
  }
}
