package dev.freezeframe.cli.output;

import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.client.text.TerminalText;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Aligns rows of text under a header. */
public final class Table {
  private static final int COLUMN_GAP = 2;

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  public Table(String... headers) {
    widths = new int[headers.length];
    addRow((Object[]) headers);
  }

  /** Adds one cell for each header. A null cell is shown as a dash. */
  public void addRow(@Nullable Object... cells) {
    List<String> row = new ArrayList<>(cells.length);
    for (int column = 0; column < cells.length; column++) {
      String text = formatCell(cells[column]);
      widths[column] = Math.max(widths[column], text.length());
      row.add(text);
    }
    rows.add(row);
  }

  public List<String> formatLines() {
    return rows.stream().map(this::formatRow).toList();
  }

  private static String formatCell(@Nullable Object cell) {
    return switch (cell) {
      case null -> "-";
      case Enum<?> constant -> StatusText.formatWords(constant);
      default -> TerminalText.escapeText(cell.toString());
    };
  }

  private String formatRow(List<String> row) {
    StringBuilder line = new StringBuilder();
    for (int column = 0; column < row.size(); column++) {
      String cell = row.get(column);
      line.append(cell).repeat(' ', widths[column] - cell.length() + COLUMN_GAP);
    }
    return line.toString().stripTrailing();
  }
}
