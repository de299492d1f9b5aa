package dev.freezeframe.worker.debug;

import dev.freezeframe.worker.sandbox.AttachedCommand;
import dev.freezeframe.worker.sandbox.StandardStreams;
import java.io.Closeable;
import java.io.IOException;

/** What an {@link ExecSession} runs in a sandbox. It is closed after its command has exited. */
interface SessionProgram extends Closeable {
  /**
   * Starts the command.
   *
   * @param launchPrefix shell text that replaces the shell with the words that follow it
   */
  AttachedCommand startCommand(StandardStreams streams, String launchPrefix) throws IOException;

  /** Ends the command, because its client has gone. Thread-safe. */
  void abortCommand(AttachedCommand command);
}
