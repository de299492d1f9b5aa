package dev.freezeframe.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link DebugClient} can start in a task's sandbox. Each instance is started once. */
public final class RemoteProgram {
  private final ApiCall call;

  private RemoteProgram(ApiCall call, String task, List<String> arguments) {
    this.call = call.withQuery("task", task).withoutRetry();
    arguments.forEach(argument -> this.call.withQuery("argument", argument));
  }

  /** Describes a program, or a shell if {@code arguments} is empty. */
  public static RemoteProgram forCommand(String run, String task, List<String> arguments) {
    return new RemoteProgram(ApiCall.post("/v1/runs/{run}/exec", run), task, arguments);
  }

  /** Describes a gdb with further {@code arguments}, whose session is a step of {@code task}. */
  public static RemoteProgram forGdb(
      String run,
      String task,
      @Nullable Integer pid,
      @Nullable Long expectedEpoch,
      List<String> arguments) {
    return new RemoteProgram(
        ApiCall.post("/v1/runs/{run}/gdb", run)
            .withQuery("pid", pid)
            .withQuery("expected_epoch", expectedEpoch),
        task,
        arguments);
  }

  /** Allocates a pseudo-terminal whose {@code TERM} is {@code terminalType}. */
  public RemoteProgram withTerminal(String terminalType, int rowCount, int columnCount) {
    call.withQuery("terminal", terminalType)
        .withQuery("rows", rowCount)
        .withQuery("columns", columnCount);
    return this;
  }

  ApiCall getCall() {
    return call;
  }
}
