package dev.freezeframe.client.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Builds indented, bounded lists of text lines. */
public final class Lines {
  private static final int MAX_LISTED_ITEMS = 20;

  private Lines() {}

  public static List<String> indentLines(List<String> lines) {
    return lines.stream().map(line -> "  " + line).toList();
  }

  /** Returns the heading and one line for each of the first items, or nothing without items. */
  public static <T> List<String> formatSection(
      String heading, List<T> items, Function<T, String> format) {
    return formatBlocks(heading, items, item -> List.of(format.apply(item)));
  }

  /** Like {@link #formatSection}, for items whose later lines may be a task's colored output. */
  public static <T> List<String> formatBlocks(
      String heading, List<T> items, Function<T, List<String>> format) {
    if (items.isEmpty()) {
      return List.of();
    }
    List<String> lines = new ArrayList<>(List.of(heading + ":"));
    items.stream()
        .limit(MAX_LISTED_ITEMS)
        .forEach(item -> lines.addAll(indentBlock(format.apply(item))));
    if (items.size() > MAX_LISTED_ITEMS) {
      lines.add("  ... and " + (items.size() - MAX_LISTED_ITEMS) + " more");
    }
    return lines;
  }

  private static List<String> indentBlock(List<String> block) {
    return Stream.concat(
            indentLines(block.subList(0, 1)).stream(),
            block.stream().skip(1).map(line -> TerminalText.prefixOutputLine("  ", line)))
        .toList();
  }
}
