package dev.freezeframe.worker.channel;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import dev.freezeframe.worker.sandbox.SandboxProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The life cycle of one attempt's socket and channel logs. Thread-safe. */
public interface AttemptEndpoint {
  /** The name of the socket file in the socket directory. */
  String SOCKET_NAME = "task.sock";

  /** The environment variable that holds the socket's path as the task sees it. */
  String SOCKET_VARIABLE = "FREEZEFRAME_SOCKET";

  /** Returns the port through which the control thread drives this endpoint. */
  TaskEndpoint getTaskEndpoint();

  /**
   * Listens on {@link #SOCKET_NAME} and starts prefetching messages. Called at most once, before
   * the launch. Blocks on file I/O.
   *
   * @param senderNames the names of the tasks that send to this one, by task index
   * @param receiverNames the names of the tasks that this one sends to, by task index
   * @param socketDirectory an existing host directory, whose path may have any length
   */
  void open(
      Map<Integer, String> senderNames, Map<Integer, String> receiverNames, Path socketDirectory)
      throws IOException;

  /**
   * Records that the sandbox exists. Called before the launch is reported.
   *
   * @param processLister lists the task's processes; never called on the control thread
   */
  void markLaunched(Supplier<List<SandboxProcess>> processLister);

  /**
   * Promises that no process that can reach the socket is left at {@link #seal}, not even one of
   * {@code exec}. A later attempt may then get the socket.
   */
  void permitSocketReuse();

  /**
   * Closes the socket and completes the channel logs, once every process is gone and before the
   * termination is reported. It may be repeated, and called without {@link #open}. Blocks on file
   * I/O.
   */
  Sealed seal() throws IOException;

  /** Returns the final counters and variables, whether or not {@link #seal} has succeeded. */
  EndpointState sealCounters();

  /**
   * Sets an action for each failed write of a channel log, on another thread. Sends then block, and
   * {@link #seal} throws that failure, so the attempt should be ended.
   */
  void setLogFailureListener(Runnable listener);

  /** Reports whether a debugger keeps the task stopped, which stops the run's clock. */
  void setStoppedByDebugger(boolean stopped);

  /** Returns the files that the channel logs may occupy. */
  List<Path> listLogFiles();

  /** Returns whether the task is blocked in {@code receive}, or polls. */
  boolean isAwaitingMessage();

  /** Stops serving and deletes the channel logs in the background. Does not block. */
  void destroy();

  /**
   * The final state of an endpoint.
   *
   * @param state the counters and variables; the caller sets {@code OutboundState.log}
   * @param logFiles the log of each channel that has messages, by receiver. The endpoint reads them
   *     until it is destroyed, so the caller copies or links them and does not move them.
   */
  record Sealed(EndpointState state, Map<Integer, Path> logFiles) {}

  /** Creates the endpoint of a newly assigned attempt, without doing I/O. */
  interface Factory {
    AttemptEndpoint createEndpoint(AttemptId attempt, TaskEndpoint.Listener listener);
  }
}
