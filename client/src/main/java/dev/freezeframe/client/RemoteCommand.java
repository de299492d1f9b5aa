package dev.freezeframe.client;

import dev.freezeframe.protocol.ExecFrame;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;

/** A command that runs in a task's sandbox. Closing it kills the command. Thread-safe. */
public final class RemoteCommand implements AutoCloseable {
  private final DuplexStream stream;

  RemoteCommand(DuplexStream stream) {
    this.stream = stream;
  }

  /** Copies {@code input} to the command's standard input, and closes that at the end. */
  public void sendInput(InputStream input) throws IOException {
    byte[] buffer = new byte[ExecFrame.MAX_PAYLOAD_BYTES];
    while (true) {
      int byteCount = Math.max(0, input.read(buffer));
      if (!trySendFrame(ExecFrame.ofBytes(ExecFrame.Type.INPUT, Arrays.copyOf(buffer, byteCount)))
          || byteCount == 0) {
        return;
      }
    }
  }

  public void resizeTerminal(int rowCount, int columnCount) {
    trySendFrame(ExecFrame.ofNumbers(ExecFrame.Type.RESIZE, rowCount, columnCount));
  }

  /**
   * Copies the command's output, and returns its exit code, or 128 plus the signal that killed it.
   */
  public int waitForExit(OutputStream output, OutputStream error) throws IOException {
    while (true) {
      ExecFrame frame = readFrame();
      if (frame.type() == ExecFrame.Type.EXIT) {
        return frame.getNumber(0);
      }
      OutputStream destination = frame.type() == ExecFrame.Type.ERROR ? error : output;
      frame.payload().writeTo(destination);
      destination.flush();
    }
  }

  private ExecFrame readFrame() {
    try {
      return ExecFrame.readFrom(stream.input()).orElseThrow(() -> new IOException("end of stream"));
    } catch (IOException _) {
      throw new ClientException(
          ClientException.Kind.OUTCOME_UNKNOWN,
          "the connection to the leader or to the task's worker ended before the command exited");
    }
  }

  private boolean trySendFrame(ExecFrame frame) {
    try {
      frame.writeTo(stream.output());
      return true;
    } catch (IOException e) {
      // The command has exited or the connection is lost; waitForExit tells which.
      return false;
    }
  }

  @Override
  public void close() {
    stream.close();
  }
}
