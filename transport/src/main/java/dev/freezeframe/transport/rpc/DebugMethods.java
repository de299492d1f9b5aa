package dev.freezeframe.transport.rpc;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptStacks;
import dev.freezeframe.protocol.ExecRequest;
import dev.freezeframe.transport.NodeRole;
import java.time.Duration;

/** The methods with which a coordinator reaches into a sandbox on a worker. */
public final class DebugMethods {
  public static final RpcMethod<AttemptId, AttemptStacks> BACKTRACE =
      RpcMethod.of(
          "debug.backtrace", AttemptId.parser(), AttemptStacks.parser(), NodeRole.COORDINATOR);

  /** Like {@link #BACKTRACE}, but faster, since a frame needs only the name of its function. */
  public static final RpcMethod<AttemptId, AttemptStacks> FUNCTION_BACKTRACE =
      RpcMethod.of(
          "debug.function-backtrace",
          AttemptId.parser(),
          AttemptStacks.parser(),
          NodeRole.COORDINATOR);

  public static final StreamMethod<ExecRequest> EXEC =
      StreamMethod.of("debug.exec", ExecRequest.parser(), NodeRole.COORDINATOR);

  /** A worker examines no further process after half of this time. */
  public static final Duration BACKTRACE_TIMEOUT = Duration.ofMinutes(2);

  /** The command of an exec session is killed after this time. */
  public static final Duration EXEC_TIMEOUT = Duration.ofHours(12);

  /** A worker sends a frame at least this often during an exec session. */
  public static final Duration EXEC_KEEPALIVE_INTERVAL = Duration.ofSeconds(5);

  private DebugMethods() {}
}
