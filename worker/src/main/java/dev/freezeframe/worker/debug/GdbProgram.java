package dev.freezeframe.worker.debug;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.worker.attempt.DebuggerStep;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.DescriptorSockets;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.ThreadStatus;
import dev.freezeframe.worker.sandbox.AttachedCommand;
import dev.freezeframe.worker.sandbox.Sandbox;
import dev.freezeframe.worker.sandbox.StandardStreams;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * A gdb that controls a task during a {@link DebuggerStep}. gdb traces one process. Its script
 * reports each continuation and each stop on a socket, and waits while the worker thaws or stops
 * the other processes and the task's clocks.
 */
final class GdbProgram implements SessionProgram {
  /** The other bits of an event's byte are a sequence number. */
  private static final int CONTINUE_BIT = 1;

  /** The task's environment could preload libraries into gdb or misconfigure its Python. */
  private static final String GDB =
      "env -i PATH=\"$PATH:/usr/bin\" TERM=\"${TERM-dumb}\" HOME=/ LC_ALL=C.UTF-8 gdb -nx -q ";

  private static final Pattern DAP_OPTION = Pattern.compile("(--?i\\w*=)?dap");

  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(30);

  /** gdb has this long to remove its breakpoints and detach. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

  /** A slower stop goes on while gdb shows its prompt. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration DESCENDANT_POLL_INTERVAL = Duration.ofMillis(20);

  private final Sandbox sandbox;
  private final DebuggerStep step;
  private final DebuggedProcess process;
  private final List<String> arguments;
  private final Descriptor.Pipe eventSockets = DescriptorSockets.createPair();
  private final DebuggerGate gate;
  private final ProcessTable table = new ProcessTable();
  private Optional<Thread> eventThread = Optional.empty();
  private Closeable discardCondition = () -> {};
  private volatile boolean hasContinued;

  /** Whether gdb will continue no process before the worker has answered its next event. */
  private volatile boolean isStopped = true;

  GdbProgram(Sandbox sandbox, DebuggerStep step, DebuggedProcess process, List<String> arguments)
      throws IOException {
    this.sandbox = sandbox;
    this.step = step;
    this.process = process;
    this.arguments = arguments;
    gate =
        new DebuggerGate(
            sandbox,
            pidFilter -> sandbox.permitSteppingDebugger(pidFilter, () -> isStopped),
            /* unfilteredPids= */ pid -> pid == process.pid());
    // gdb forwards Ctrl-C, and its own SIGTERM, as a SIGINT. It intercepts that only if the process
    // executes before the detachment. Otherwise the signal would end the task at the resume.
    gate.refuseInterruptsWhile(() -> isStopped || step.isRevoked());
  }

  /** Throws unless {@code sandbox} has a gdb that can run the script. */
  static void checkInstallation(Sandbox sandbox) throws IOException {
    try (var device = Descriptor.openNullDevice();
        var output = Descriptor.createMemoryFile("gdb-output", "");
        var command =
            sandbox.attachCommand(
                "exec " + GDB + "-batch -ex 'python gdb.events.cont'",
                new StandardStreams(device, output, output))) {
      int exitCode = command.waitForExit(CHECK_TIMEOUT).getExitCode();
      if (exitCode != 0) {
        throw new IOException(
            exitCode == StackCollector.COMMAND_NOT_FOUND
                ? "gdb is not installed on the task's worker"
                : "the gdb on the task's worker cannot run Python: it exited with code "
                    + exitCode);
      }
    }
  }

  @Override
  public AttachedCommand startCommand(StandardStreams streams, String launchPrefix)
      throws IOException {
    List<String> words = new ArrayList<>();
    words.addAll(List.of("-iex", "python exec(bytes.fromhex('" + readScriptAsHex() + "'))"));
    String target =
        "TaskTarget(%d, %d)".formatted(process.taskPid(), process.taskThreadId().orElse(0));
    words.addAll(List.of("-iex", "python " + target));
    // An editor attaches with a request of its own.
    if (arguments.stream().noneMatch(DAP_OPTION.asMatchPredicate())) {
      words.addAll(List.of("-ex", "target remote"));
    }
    words.addAll(arguments);
    AttachedCommand command =
        sandbox.attachCommand(
            "exec 3>&2 2>&1; " + launchPrefix + GDB + ExecProgram.joinWords(words),
            new StandardStreams(streams.input(), streams.output(), eventSockets.writeEnd()),
            Optional.of(gate));
    eventSockets.writeEnd().close();
    // A watchpoint stays in the debug registers even at a stop.
    discardCondition =
        sandbox.addDiscardCondition(
            "gdb was killed, and may have left breakpoints in a process",
            () -> hasContinued && command.mayHaveBeenKilled());
    step.addRevocationListener(() -> terminateCommand(command));
    eventThread =
        Optional.of(Thread.ofPlatform().name("gdb-events").daemon().start(this::answerEvents));
    return command;
  }

  /** An argument of {@code -ex} has one line. */
  private static String readScriptAsHex() throws IOException {
    try (InputStream script =
        requireNonNull(GdbProgram.class.getResourceAsStream("gdb_events.py"))) {
      return HexFormat.of().formatHex(script.readAllBytes());
    }
  }

  @Override
  public void abortCommand(AttachedCommand command) {
    step.revoke();
  }

  private static void terminateCommand(AttachedCommand command) {
    Thread.startVirtualThread(
        () -> {
          command.terminate();
          // gdb acts on SIGTERM only after the child of its shell, pipe or make command has exited.
          while (command.tryKillDescendants()) {
            LockSupport.parkNanos(DESCENDANT_POLL_INTERVAL.toNanos());
          }
        });
    CompletableFuture.delayedExecutor(EXIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .execute(command::kill);
  }

  private void answerEvents() {
    Descriptor socket = eventSockets.readEnd();
    try {
      for (byte[] event = socket.readBytes(1); event.length > 0; event = socket.readBytes(1)) {
        if ((event[0] & CONTINUE_BIT) != 0) {
          continueTask();
        } else {
          stopTask();
        }
        socket.writeFully(event);
      }
    } catch (ErrnoException _) {
      // gdb has exited.
    }
  }

  private void continueTask() {
    hasContinued = true;
    if (!step.continueTask().join()) {
      // The script cannot cancel the command.
      sandbox.discardCommand("gdb continued a process while its session ended");
    }
    isStopped = false;
  }

  private void stopTask() {
    isStopped = true;
    step.stopTask();
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    while (!gate.listPids().stream().allMatch(this::staysStopped)
        && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** The worker sends that SIGSTOP last, once it has stopped the other processes and the clocks. */
  private boolean staysStopped(int pid) {
    ThreadStatus status = ThreadStatus.readStatus(table, pid, pid);
    return status.hasExited()
        || status.hasState('T')
        || status.hasSignal("SigPnd", Signal.STOP.getNumber());
  }

  @Override
  public void close() throws IOException {
    step.revoke();
    eventSockets.writeEnd().close();
    try (eventSockets;
        gate;
        var _ = discardCondition) {
      if (eventThread.isPresent()) {
        eventThread.get().join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the end of a gdb session was interrupted");
    } finally {
      step.close();
    }
  }
}
