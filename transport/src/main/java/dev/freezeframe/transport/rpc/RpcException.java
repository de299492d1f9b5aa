package dev.freezeframe.transport.rpc;

import java.io.IOException;

/** A failed call or stream. When a handler throws one, the caller gets its code and message. */
public final class RpcException extends IOException {
  private static final long serialVersionUID = 1;

  private final RpcErrorCode code;

  public RpcException(RpcErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  public RpcException(RpcErrorCode code, String message, Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public RpcErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
