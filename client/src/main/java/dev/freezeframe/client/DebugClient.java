package dev.freezeframe.client;

import dev.freezeframe.api.task.Backtrace;
import dev.freezeframe.api.task.MergedBacktrace;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes backtraces and runs commands in a task's sandbox. */
public final class DebugClient {
  /** Even a healthy cluster may take long to answer, because gdb loads the symbols. */
  public static final Duration BACKTRACE_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterConnection connection;

  public DebugClient(ClusterConnection connection) {
    this.connection = connection;
  }

  public Backtrace getBacktrace(String run, String task) {
    return connection.send(
        ApiCall.get("/v1/runs/{run}/backtrace", run)
            .withQuery("task", task)
            .withServerWait(BACKTRACE_TIMEOUT),
        Backtrace.class);
  }

  /** Merges the stacks of the live tasks that match {@code glob}, or of all if it is null. */
  public MergedBacktrace getMergedBacktrace(
      String run,
      @Nullable String glob,
      Duration timeout,
      boolean includesBacktraces,
      boolean usesGdb) {
    return connection.send(
        ApiCall.get("/v1/runs/{run}/merged-backtrace", run)
            .withQuery("glob", glob)
            .withQuery("timeout_ms", timeout.toMillis())
            .withQuery("backtraces", includesBacktraces)
            .withQuery("gdb", usesGdb)
            .withServerWait(timeout),
        MergedBacktrace.class);
  }

  /**
   * Runs a program without input, writes all it prints to {@code output}, and returns its exit
   * code.
   */
  public int runCommand(String run, String task, List<String> arguments, OutputStream output)
      throws IOException {
    try (RemoteCommand command = startProgram(RemoteProgram.forCommand(run, task, arguments))) {
      command.sendInput(InputStream.nullInputStream());
      return command.waitForExit(output, output);
    }
  }

  public RemoteCommand startProgram(RemoteProgram program) {
    return new RemoteCommand(connection.openDuplex(program.getCall()));
  }
}
