package dev.freezeframe.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.client.text.Lines;
import dev.freezeframe.client.text.TaskOutputText;
import dev.freezeframe.client.text.TerminalText;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    String text = "中".repeat(10_000);

    assertThat(printByteByByte(text + "\033]0;title\007\n\tend"))
        .isEqualTo(text + "\\x1b]0;title\\x07\n\tend");
  }

  @Test
  void escapingStreamShowsColorsAndReplacesALineAfterACarriageReturn() {
    assertThat(printByteByByte("\033[01;31m\033[Kerror\033]8;;file:x\033\\ 10%\r9%\r\nend"))
        .isEqualTo("\033[01;31merror 10%\r\033[K9%\r\nend\033[0m");
  }

  @Test
  void streamedLogKeepsEmptyLinesAndLinesLongerThanABuffer() throws IOException {
    String longLine = "中".repeat(10_000);
    byte[] log = ("\n" + longLine + "\r\n\n1%\r\033[1mend\033[m").getBytes(UTF_8);
    List<String> lines = new ArrayList<>();

    TaskOutputText.printLines(new ByteArrayInputStream(log), lines::add);

    assertThat(TerminalText.renderLines(lines, false)).isEqualTo("\n" + longLine + "\n\nend");
  }

  @Test
  void colorsOfALogStayWithinItsLines() {
    List<String> lines =
        TaskOutputText.formatLines("\033[31m10%\rred\r\nstill\033[m\033[K\nplain\n", "| ");

    assertThat(TerminalText.renderLines(lines, true))
        .isEqualTo("| \033[31mred\033[0m\n| \033[31mstill\033[m\033[0m\n| plain");
    assertThat(TerminalText.renderLines(lines, false)).isEqualTo("| red\n| still\n| plain");
    assertThat(TerminalText.renderLine("payload \033[31m", true)).isEqualTo("payload \\x1b[31m");
  }

  @Test
  void indentedLogKeepsItsColorsAndItsSummaryIsEscaped() {
    List<String> block = new ArrayList<>(List.of("\033[0mname"));
    block.addAll(TaskOutputText.formatLines("\033[31merror\n", "| "));
    List<String> lines = Lines.formatBlocks("Failures", List.of(block), item -> item);

    assertThat(TerminalText.renderLines(lines, true))
        .isEqualTo("Failures:\n  \\x1b[0mname\n  | \033[31merror\033[0m");
  }

  @Test
  void moveToTheFirstColumnReplacesTheLine() {
    String output = "10%\033[2K\033[1Gdone";

    assertThat(TaskOutputText.formatLines(output, "")).containsExactly("done");
    assertThat(printByteByByte(output)).startsWith("10%\r\033[Kdone");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\033[2J",
        "\033[1A",
        "\033[8m",
        "\033[31;11m",
        "\033[6n",
        "\033]52;c;eA==\007",
        "\033Pq\033\\",
        "\u009b31m",
        "\b",
        "\033\033[K[2J",
        "\033\033[31m[2J"
      })
  void noOtherSequenceReachesTheTerminal(String sequence) {
    List<String> lines = TaskOutputText.formatLines(sequence + "end", "");

    assertThat(
            List.of(
                printByteByByte(sequence + "end"),
                TerminalText.renderLines(lines, true),
                TerminalText.renderLines(lines, false)))
        .allSatisfy(
            printed -> assertThat(printed.replaceAll("\033\\[(0|31)m", "")).matches("[ -~]+end"));
  }

  private static String printByteByByte(String text) {
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    try (EscapingOutputStream stream =
        new EscapingOutputStream(new PrintStream(printed, true, UTF_8), true, true)) {
      for (byte value : text.getBytes(UTF_8)) {
        stream.write(value);
        stream.flush();
      }
    }
    return printed.toString(UTF_8);
  }
}
