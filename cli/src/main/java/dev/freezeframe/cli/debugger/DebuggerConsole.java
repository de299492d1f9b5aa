package dev.freezeframe.cli.debugger;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Where the debugger reads commands and prints text: a terminal or a script. */
interface DebuggerConsole extends AutoCloseable {
  /** Supplies the parts of line editing that depend on the run. */
  interface InputHandler {
    /** Returns the completions of the last of {@code words}. */
    List<String> completeWord(List<String> words);

    /** Called on Ctrl-C, from any thread. */
    void handleInterrupt();
  }

  /** Returns empty at the end of input. {@code handler} also applies until the next call. */
  Optional<String> readCommand(String prompt, InputHandler handler) throws IOException;

  /** Returns whether Ctrl-C reaches the handler of {@link #readCommand}. */
  boolean handlesInterrupts();

  /** Prints from any thread, with control characters escaped. */
  void printLines(List<String> lines);

  /** Runs a process that has the console to itself. */
  void runForeground(ProcessBuilder process) throws IOException, InterruptedException;

  @Override
  void close() throws IOException;
}
