package dev.freezeframe.worker.execution;

import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.linux.ParentThread;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.SpawnActions;
import dev.freezeframe.worker.observation.AccessRecorder;
import dev.freezeframe.worker.sandbox.SandboxExit;
import java.io.IOException;
import java.util.Arrays;

/** Translates exits and I/O failures into {@link Termination}s. */
final class Terminations {
  static final String OUT_OF_MEMORY_PREFIX = "out of memory: ";

  private static final int SIGNAL_EXIT_CODE_BASE = 128;

  private Terminations() {}

  /** {@code hasResults} tells whether the task declares an output or can send a message. */
  static Termination describeExit(SandboxExit exit, boolean hasResults) {
    return switch (exit) {
      case SandboxExit.Exited(int code) when code == 0 ->
          Termination.newBuilder().setExitCode(0).build();
      case SandboxExit.Exited(int code) ->
          createFailure(Termination.Cause.EXIT_CODE, "exited with code " + code).toBuilder()
              .setExitCode(code)
              .build();
      case SandboxExit.Signaled(int signal) ->
          createFailure(Termination.Cause.SIGNAL, "terminated by signal " + signal).toBuilder()
              .setExitCode(SIGNAL_EXIT_CODE_BASE + signal)
              .build();
      case SandboxExit.OutOfMemory(long limitBytes) ->
          createFailure(
                  Termination.Cause.SIGNAL,
                  OUT_OF_MEMORY_PREFIX
                      + "killed at the limit of "
                      + limitBytes
                      + " bytes in resources.memory")
              .toBuilder()
              .setExitCode(SIGNAL_EXIT_CODE_BASE + Signal.KILL.getNumber())
              .build();
      case SandboxExit.OutputIncomplete(String message) ->
          createFailure(Termination.Cause.BAD_OUTPUT, message);
      case SandboxExit.ServersKilled(String servers) ->
          hasResults
              ? createFailure(
                  Termination.Cause.BAD_OUTPUT,
                  "the results may be incomplete, because the command left the server "
                      + servers
                      + " running; end it, as with \"server & trap 'kill $!' EXIT\"")
              : Termination.newBuilder().setExitCode(0).build();
      case SandboxExit.LogFailed(String message) -> createWorkerFailure(message);
      case SandboxExit.HostPathChanged(String path) ->
          createWorkerFailure(
                  path
                      + " was deleted, renamed or replaced on the worker's host while the task ran")
              .toBuilder()
              .setHostChanged(true)
              .build();
      case SandboxExit.KilledByWatchdog() ->
          createFailure(Termination.Cause.LOST, "killed because the worker's lease had expired");
      case SandboxExit.SetupFailed(String message) ->
          mentionsFullDisk(message)
                  || mentionsAny(
                      message,
                      "Too many open files",
                      "Cannot allocate memory",
                      "Resource temporarily unavailable",
                      ParentThread.THREAD_FAILURE_MESSAGE,
                      "Input/output error",
                      SandboxExit.SetupFailed.TIMEOUT_MESSAGE,
                      SpawnActions.HOST_ENTRY_ACTION)
              ? createWorkerFailure(message)
              : createFailure(Termination.Cause.SETUP_FAILED, message);
    };
  }

  /** Reports a task failure with {@code cause} if it would fail in the same way on any worker. */
  static Termination describeException(Throwable exception, Termination.Cause cause) {
    if (exception instanceof InputSpace.InsufficientSpaceException refusal) {
      return createFailure(Termination.Cause.LOST, String.valueOf(refusal.getMessage())).toBuilder()
          .setDiskFull(refusal.exceedsDisk)
          .build();
    }
    if (exception instanceof ToolchainGuard.MismatchException) {
      return createFailure(Termination.Cause.LOST, String.valueOf(exception.getMessage()))
          .toBuilder()
          .setToolchainDiffers(true)
          .build();
    }
    boolean workerAtFault = exception instanceof IOException failure && !isPermanent(failure);
    String message =
        exception instanceof InvalidTreeException
            ? String.valueOf(exception.getMessage())
            : exception.toString();
    return workerAtFault || cause == Termination.Cause.LOST
        ? createWorkerFailure(message)
        : createFailure(cause, message);
  }

  /** The leader bounds such retries. {@link DiskContention} bounds those for a full disk. */
  static Termination createWorkerFailure(String message) {
    return createFailure(Termination.Cause.LOST, message).toBuilder()
        .setWorkerFailed(!mentionsFullDisk(message))
        .build();
  }

  /** A lost attempt runs again in any case. */
  static Termination applyDisturbance(Termination termination, Disturbance disturbance) {
    if (termination.getCause() == Termination.Cause.LOST) {
      return termination;
    }
    if (isSuccess(termination) && !disturbance.affectsSuccess()) {
      return termination.toBuilder().setStoppedClockReader(true).build();
    }
    return termination.toBuilder()
        .setCause(Termination.Cause.DISTURBED)
        .setMessage(disturbance.message())
        .build();
  }

  /** Discards an attempt of which {@code recorder} may have failed a system call. */
  static Termination applyInterference(Termination termination, AccessRecorder recorder) {
    // Without an exit code the sandbox may not have exited, and the recorder would block.
    if (termination.getCause() == Termination.Cause.LOST
        || !termination.hasExitCode()
        || !recorder.mayHaveFailedCall()) {
      return termination;
    }
    return termination.toBuilder()
        .setCause(Termination.Cause.DISTURBED)
        .setDisturbedByObservation(true)
        .setMessage("observing its reads may have failed a system call")
        .build();
  }

  /** Discards an attempt whose change of {@code path} has not reached the other hard links. */
  static Termination applySeparatedLink(Termination termination, String path) {
    return termination.toBuilder()
        .setCause(Termination.Cause.DISTURBED)
        .setSeparatedHardLinks(true)
        .setMessage("it changed \"" + path + "\" without a private copy of its hard links")
        .build();
  }

  static Termination createFailure(Termination.Cause cause, String message) {
    return Termination.newBuilder().setCause(cause).setMessage(message).build();
  }

  static boolean isSuccess(Termination termination) {
    return termination.getCause() == Termination.Cause.SUCCESS;
  }

  static boolean isPermanent(IOException failure) {
    return failure instanceof InvalidTreeException
        || mentionsAny(failure.toString(), "File name too long", "Argument list too long");
  }

  static boolean mentionsFullDisk(String text) {
    return mentionsAny(text, "No space left on device", "Disk quota exceeded");
  }

  static boolean mentionsBrokenDisk(String text) {
    return mentionsAny(text, "Read-only file system", "Input/output error");
  }

  /** Java exposes an errno only through the text of {@code strerror}. */
  private static boolean mentionsAny(String text, String... errors) {
    return Arrays.stream(errors).anyMatch(text::contains);
  }

  /** A probe has no result, so the task needs another attempt. */
  static Termination describeProbe(boolean hasPassed) {
    return Termination.newBuilder()
        .setCause(Termination.Cause.LOST)
        .setProbePassed(hasPassed)
        .setMessage(
            "only preprocessed its source, which %s the path of the project"
                .formatted(hasPassed ? "does not use" : "may use"))
        .build();
  }
}
