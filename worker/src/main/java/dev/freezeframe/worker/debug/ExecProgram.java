package dev.freezeframe.worker.debug;

import dev.freezeframe.protocol.ShellQuoting;
import dev.freezeframe.worker.sandbox.AttachedCommand;
import dev.freezeframe.worker.sandbox.Sandbox;
import dev.freezeframe.worker.sandbox.StandardStreams;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** The command of {@code exec}, which is a shell if it has no arguments. */
final class ExecProgram implements SessionProgram {
  private static final String SHELL = "\"$(command -v bash || echo /bin/sh)\"";

  private final Sandbox sandbox;
  private final List<String> arguments;
  private final DebuggerGate gate;
  private final DebuggerStopMonitor monitor;

  ExecProgram(Sandbox sandbox, List<String> arguments) {
    this.sandbox = sandbox;
    this.arguments = arguments;
    gate = new DebuggerGate(sandbox, sandbox::permitDebuggers, /* unfilteredPids= */ _ -> true);
    monitor = DebuggerStopMonitor.startMonitor(sandbox);
  }

  static String joinWords(List<String> words) {
    return words.stream().map(ShellQuoting::quoteWord).collect(Collectors.joining(" "));
  }

  @Override
  public AttachedCommand startCommand(StandardStreams streams, String launchPrefix)
      throws IOException {
    return sandbox.attachCommand(
        launchPrefix + (arguments.isEmpty() ? SHELL : joinWords(arguments)),
        streams,
        Optional.of(gate));
  }

  @Override
  public void abortCommand(AttachedCommand command) {
    command.kill();
  }

  @Override
  public void close() throws IOException {
    try (gate) {
      monitor.close();
    }
  }
}
