package dev.freezeframe.worker.debug;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.ExecFrame;
import dev.freezeframe.protocol.ExecRequest;
import dev.freezeframe.protocol.ShellQuoting;
import dev.freezeframe.transport.rpc.DebugMethods;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.PseudoTerminal;
import dev.freezeframe.worker.sandbox.AttachedCommand;
import dev.freezeframe.worker.sandbox.Sandbox;
import dev.freezeframe.worker.sandbox.StandardStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Connects a command in a sandbox to a stream of {@link ExecFrame}s in each direction. */
final class ExecSession implements AutoCloseable {
  static final ExecFrame KEEPALIVE = ExecFrame.ofBytes(ExecFrame.Type.OUTPUT, new byte[0]);

  /** Shorter than the time for which a client waits for the first frame. */
  static final Duration BLOCKED_CALL_TIMEOUT = Duration.ofSeconds(20);

  private final ExecRequest request;
  private final InputStream clientInput;
  private final OutputStream clientOutput;
  private final Optional<PseudoTerminal> terminal;
  private final Descriptor.Pipe inputPipe;
  private final Map<ExecFrame.Type, Descriptor.Pipe> outputPipes;
  private final CountDownLatch exited = new CountDownLatch(1);

  private interface Transfer {
    void copyBytes() throws IOException, InterruptedException;
  }

  ExecSession(ExecRequest request, InputStream clientInput, OutputStream clientOutput)
      throws IOException {
    this.request = request;
    this.clientInput = clientInput;
    this.clientOutput = clientOutput;
    terminal = request.hasTerminal() ? Optional.of(PseudoTerminal.open()) : Optional.empty();
    if (terminal.isPresent()) {
      PseudoTerminal pair = terminal.get();
      pair.setSize(request.getTerminal().getRowCount(), request.getTerminal().getColumnCount());
      inputPipe = new Descriptor.Pipe(pair.slave(), pair.master());
      outputPipes = Map.of(ExecFrame.Type.OUTPUT, new Descriptor.Pipe(pair.master(), pair.slave()));
    } else {
      inputPipe = Descriptor.createPipe();
      outputPipes =
          Map.of(
              ExecFrame.Type.OUTPUT,
              Descriptor.createPipe(),
              ExecFrame.Type.ERROR,
              Descriptor.createPipe());
    }
  }

  /** Runs the command until it exits or the client disconnects, and returns its exit code. */
  int runCommand(Sandbox sandbox) throws IOException, InterruptedException {
    sandbox.waitForBlockedCalls(BLOCKED_CALL_TIMEOUT);
    return runProgram(new ExecProgram(sandbox, request.getArgumentsList()));
  }

  /**
   * Like {@link #runCommand}, for any {@code program}. That is closed before the last output is
   * sent, so that a client that does not read cannot keep the task from freezing or resuming.
   */
  int runProgram(SessionProgram program) throws IOException, InterruptedException {
    Descriptor.Pipe outputPipe = requireNonNull(outputPipes.get(ExecFrame.Type.OUTPUT));
    var streams =
        new StandardStreams(
            inputPipe.readEnd(),
            outputPipe.writeEnd(),
            outputPipes.getOrDefault(ExecFrame.Type.ERROR, outputPipe).writeEnd());
    List<Thread> outputThreads = new ArrayList<>();
    int exitCode;
    try (program;
        AttachedCommand command = program.startCommand(streams, formatLaunchPrefix())) {
      Runnable abort = () -> program.abortCommand(command);
      List.of(streams.input(), streams.output(), streams.error()).forEach(Descriptor::close);
      KEEPALIVE.writeTo(clientOutput);
      startTransfer(abort, this::copyInput);
      outputPipes.forEach(
          (type, pipe) ->
              outputThreads.add(startTransfer(abort, () -> copyOutput(pipe.readEnd(), type))));
      outputThreads.add(startTransfer(abort, this::sendKeepalives));
      try {
        exitCode = command.waitForExit(DebugMethods.EXEC_TIMEOUT).getExitCode();
      } finally {
        exited.countDown();
      }
    }
    for (Thread thread : outputThreads) {
      thread.join();
    }
    ExecFrame.ofNumbers(ExecFrame.Type.EXIT, exitCode).writeTo(clientOutput);
    return exitCode;
  }

  private String formatLaunchPrefix() {
    return terminal.isPresent()
        ? "export TERM="
            + ShellQuoting.quoteWord(request.getTerminal().getType())
            + "; exec \"$(command -pv setsid)\" --ctty "
        : "exec ";
  }

  private static Thread startTransfer(Runnable abort, Transfer transfer) {
    return Thread.ofPlatform()
        .name("exec-transfer")
        .daemon()
        .start(
            () -> {
              try {
                transfer.copyBytes();
              } catch (IOException | InterruptedException e) {
                // The client has disconnected or sent an invalid frame.
                abort.run();
              }
            });
  }

  /** A failed write reveals a lost client, whatever the command does with its streams. */
  private void sendKeepalives() throws IOException, InterruptedException {
    while (!exited.await(DebugMethods.EXEC_KEEPALIVE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
      KEEPALIVE.writeTo(clientOutput);
    }
  }

  private void copyOutput(Descriptor source, ExecFrame.Type type) throws IOException {
    while (true) {
      if (source.waitUntilReadable(DebugMethods.EXEC_KEEPALIVE_INTERVAL)) {
        byte[] bytes = source.readBytes(ExecFrame.MAX_PAYLOAD_BYTES);
        if (bytes.length == 0) {
          return;
        }
        ExecFrame.ofBytes(type, bytes).writeTo(clientOutput);
      } else if (exited.getCount() == 0) {
        // The command has passed its descriptor to a process that is not its descendant.
        return;
      }
    }
  }

  private void copyInput() throws IOException {
    for (var next = ExecFrame.readFrom(clientInput);
        next.isPresent();
        next = ExecFrame.readFrom(clientInput)) {
      ExecFrame frame = next.get();
      if (frame.type() == ExecFrame.Type.RESIZE && terminal.isPresent()) {
        terminal.get().setSize(frame.getNumber(0), frame.getNumber(1));
      } else if (frame.type() != ExecFrame.Type.INPUT) {
        throw new IOException("unexpected " + frame.type() + " frame");
      } else if (frame.payload().isEmpty()) {
        closeInput();
      } else {
        writeInput(frame.payload().toByteArray());
      }
    }
    closeInput();
  }

  private void writeInput(byte[] bytes) {
    try {
      inputPipe.writeEnd().writeFully(bytes);
    } catch (ErrnoException e) {
      // The command has closed its input, and may well go on without it.
      closeInput();
    }
  }

  /** A terminal has no end of input; its user types Ctrl-D instead. */
  private void closeInput() {
    if (terminal.isEmpty()) {
      inputPipe.writeEnd().close();
    }
  }

  @Override
  public void close() {
    inputPipe.close();
    outputPipes.values().forEach(Descriptor.Pipe::close);
  }
}
