package dev.freezeframe.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.run.RunState;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class TextOutputTest {
  @Test
  void tableAlignsEscapedCells() {
    Table table = new Table("TASK", "STATE", "WORKER");
    table.addRow("a\nb\033", RunState.PARTIALLY_FROZEN, null);

    assertThat(table.formatLines())
        .containsExactly("TASK      STATE             WORKER", "a\\nb\\x1b  partially frozen  -");
  }

  @Test
  void escapingStreamKeepsCharactersThatSpanWrites() {
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    String text = "中".repeat(10_000);

    try (EscapingOutputStream stream =
        new EscapingOutputStream(new PrintStream(printed, true, UTF_8))) {
      for (byte value : (text + "\033]0;title\007\n\tend").getBytes(UTF_8)) {
        stream.write(value);
        stream.flush();
      }
    }

    assertThat(printed.toString(UTF_8)).isEqualTo(text + "\\x1b]0;title\\x07\n\tend");
  }
}
