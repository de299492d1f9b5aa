package dev.freezeframe.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.client.text.TerminalText;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;

/** Prints a byte stream as UTF-8 text with its control characters escaped, except line breaks. */
public final class EscapingOutputStream extends OutputStream {
  private static final int MAX_BUFFERED_BYTES = 8192;

  private final PrintStream destination;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private boolean endsWithAscii = true;

  public EscapingOutputStream(PrintStream destination) {
    this.destination = destination;
  }

  @Override
  public void write(int value) {
    boolean continuesCharacter = (value & 0xC0) == 0x80;
    if (buffer.size() >= (continuesCharacter ? MAX_BUFFERED_BYTES + 3 : MAX_BUFFERED_BYTES)) {
      printBuffer();
    }
    buffer.write(value);
    endsWithAscii = (value & 0x80) == 0;
  }

  /** Holds the buffer back while its last character may be incomplete. */
  @Override
  public void flush() {
    if (endsWithAscii) {
      printBuffer();
    }
  }

  /** Leaves the destination open. */
  @Override
  public void close() {
    printBuffer();
  }

  private void printBuffer() {
    String[] lines = buffer.toString(UTF_8).split("\r?\n", -1);
    destination.print(TerminalText.escapeLines(List.of(lines)));
    destination.flush();
    buffer.reset();
  }
}
