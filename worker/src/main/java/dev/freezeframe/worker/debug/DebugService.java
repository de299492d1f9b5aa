package dev.freezeframe.worker.debug;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptStacks;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.ExecRequest;
import dev.freezeframe.transport.rpc.DebugMethods;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcServer;
import dev.freezeframe.transport.rpc.RpcStream;
import dev.freezeframe.worker.attempt.DebuggerStep;
import dev.freezeframe.worker.debug.StackCollector.Detail;
import dev.freezeframe.worker.sandbox.Sandbox;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Serves {@link DebugMethods}. */
public final class DebugService {
  private static final int MAX_OPERATION_COUNT = 32;

  /** Shorter than the silence after which the leader ends a session. */
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

  private final Function<AttemptId, Optional<Sandbox>> sandboxFinder;
  private final ExecListener execListener;
  private final Function<AttemptId, Runnable> sandboxHolder;
  private final BiConsumer<AttemptId, DebuggerStep> stepRegistrar;
  private final Semaphore operationPermits = new Semaphore(MAX_OPERATION_COUNT);

  /** Prepares the sandbox of an attempt for a command of {@code exec}. */
  public interface ExecListener {
    /** Returns the action that follows the command. An exception prevents the command. */
    Runnable recordExec(AttemptId attempt) throws IOException;
  }

  /**
   * {@code sandboxHolder} prevents the eviction of a failed attempt's sandbox until its result has
   * been run.
   */
  public DebugService(
      Function<AttemptId, Optional<Sandbox>> sandboxFinder,
      ExecListener execListener,
      Function<AttemptId, Runnable> sandboxHolder,
      BiConsumer<AttemptId, DebuggerStep> stepRegistrar) {
    this.stepRegistrar = stepRegistrar;
    this.sandboxHolder = sandboxHolder;
    this.execListener = execListener;
    this.sandboxFinder = sandboxFinder;
  }

  public void registerMethods(RpcServer server) {
    server.registerMethod(
        DebugMethods.BACKTRACE, (_, attempt) -> collectStacks(attempt, Detail.FULL));
    server.registerMethod(
        DebugMethods.FUNCTION_BACKTRACE,
        (_, attempt) -> collectStacks(attempt, Detail.FUNCTION_NAMES));
    server.registerStream(DebugMethods.EXEC, (_, request, stream) -> serveExec(request, stream));
  }

  private AttemptStacks collectStacks(AttemptId attempt, Detail detail)
      throws RpcException, InterruptedException {
    Sandbox sandbox = getSandbox(attempt);
    return runOperation(
        () -> {
          // A process can have only one tracer.
          synchronized (sandbox) {
            return new StackCollector(sandbox, detail).collectStacks();
          }
        });
  }

  private void serveExec(ExecRequest request, RpcStream stream)
      throws RpcException, InterruptedException {
    Runnable releaseSandbox = sandboxHolder.apply(request.getAttempt());
    try {
      runSession(request, stream);
    } finally {
      releaseSandbox.run();
    }
  }

  private void runSession(ExecRequest request, RpcStream stream)
      throws RpcException, InterruptedException {
    Sandbox sandbox = getSandbox(request.getAttempt());
    Runnable recordEnd;
    try {
      recordEnd = execListener.recordExec(request.getAttempt());
    } catch (IOException e) {
      throw new RpcException(RpcErrorCode.FAILED_PRECONDITION, String.valueOf(e.getMessage()), e);
    }
    try {
      runOperation(
          () -> {
            try (var session =
                new ExecSession(request, stream.getInputStream(), stream.getOutputStream())) {
              return request.hasGdb()
                  ? runGdb(request, sandbox, session, stream.getOutputStream())
                  : session.runCommand(sandbox);
            }
          });
    } finally {
      recordEnd.run();
    }
  }

  /** The first frame makes the leader commit the step, so every check precedes it. */
  private int runGdb(ExecRequest request, Sandbox sandbox, ExecSession session, OutputStream output)
      throws IOException, InterruptedException {
    var process = DebuggedProcess.selectProcess(sandbox, request.getGdb());
    sandbox.waitForBlockedCalls(ExecSession.BLOCKED_CALL_TIMEOUT);
    GdbProgram.checkInstallation(sandbox);
    var step = new DebuggerStep(new Epoch(request.getGdb().getStepEpoch()));
    try {
      stepRegistrar.accept(request.getAttempt(), step);
      if (!step.awaitRegistration(STEP_TIMEOUT).join()) {
        throw new IOException("the task is not frozen in mid-execution");
      }
      ExecSession.KEEPALIVE.writeTo(output);
      if (!step.awaitBeginning(STEP_TIMEOUT).join()) {
        throw new IOException("the step for gdb has not begun");
      }
      return session.runProgram(new GdbProgram(sandbox, step, process, request.getArgumentsList()));
    } finally {
      step.close();
    }
  }

  private Sandbox getSandbox(AttemptId attempt) throws RpcException {
    return sandboxFinder
        .apply(attempt)
        .orElseThrow(
            () ->
                new RpcException(
                    RpcErrorCode.FAILED_PRECONDITION,
                    "the task has no sandbox: its command has not started, it has succeeded, its worker"
                        + " has restarted, or it failed and has exceeded the worker's limits on kept sandboxes,"
                        + " which --on-failure hold lifts"));
  }

  /** Uses a platform thread, because blocking system calls would pin a virtual one. */
  private <T> T runOperation(Callable<T> operation) throws RpcException, InterruptedException {
    if (!operationPermits.tryAcquire()) {
      throw new RpcException(
          RpcErrorCode.RESOURCE_EXHAUSTED,
          "the worker already serves " + MAX_OPERATION_COUNT + " exec sessions and backtraces");
    }
    var task = new FutureTask<>(operation);
    Thread.ofPlatform()
        .name("debug")
        .daemon()
        .start(
            () -> {
              task.run();
              operationPermits.release();
            });
    try {
      return task.get();
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      throw new RpcException(
          cause instanceof IOException ? RpcErrorCode.FAILED_PRECONDITION : RpcErrorCode.INTERNAL,
          String.valueOf(cause.getMessage()),
          e);
    }
  }
}
