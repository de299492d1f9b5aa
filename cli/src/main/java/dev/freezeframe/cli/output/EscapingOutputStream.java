package dev.freezeframe.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.client.text.TaskOutputText;
import dev.freezeframe.client.text.TerminalText;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;

/**
 * Prints a byte stream as UTF-8 text with its control characters escaped, except line breaks,
 * carriage returns and colors.
 */
public final class EscapingOutputStream extends OutputStream {
  private static final int MAX_BUFFERED_BYTES = 8192;
  private static final String ERASE_LINE = "\033[K";

  private final PrintStream destination;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final boolean erasesLines;
  private final boolean showsColors;
  private boolean endsWithAscii = true;
  private String incompleteSequence = "";
  private boolean needsReset;
  private boolean followsCarriageReturn;

  public EscapingOutputStream(PrintStream destination, StandardStream device) {
    this(destination, device.supportsEscapeSequences(), device.showsColors());
  }

  EscapingOutputStream(PrintStream destination, boolean erasesLines, boolean showsColors) {
    this.erasesLines = erasesLines;
    this.showsColors = showsColors;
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
    destination.print(
        (needsReset ? TerminalText.RESET : "") + TerminalText.escapeText(incompleteSequence));
    destination.flush();
  }

  private void printBuffer() {
    String text = TaskOutputText.normalizeSequences(incompleteSequence + buffer.toString(UTF_8));
    int endIndex = TaskOutputText.findIncompleteSuffix(text);
    incompleteSequence = text.substring(endIndex);
    String[] parts = text.substring(0, endIndex).splitWithDelimiters("[\r\n]+", -1);
    for (int index = 0; index < parts.length; index += 2) {
      if (index > 0) {
        followsCarriageReturn = parts[index - 1].endsWith("\r");
      }
      parts[index] = renderSegment(parts[index]);
    }
    String rendered = String.join("", parts);
    needsReset |= rendered.contains("\033");
    destination.print(rendered);
    destination.flush();
    buffer.reset();
  }

  /** Text after a carriage return replaces its line. */
  private String renderSegment(String segment) {
    String rendered = TerminalText.escapeAroundStyles(segment, showsColors);
    if (erasesLines
        && followsCarriageReturn
        && !TerminalText.escapeAroundStyles(segment, /* keepsStyles= */ false).isEmpty()) {
      followsCarriageReturn = false;
      return ERASE_LINE + rendered;
    }
    return rendered;
  }
}
