package dev.freezeframe.ninja.result;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Recognizes the second application of a patch by its effect. A patch that does not test for its
 * own result inserts the same text at the same anchor again, so the new copy is adjacent to the
 * first. A formatter, a generator and a counter replace text instead, or add other text.
 */
final class DuplicatedText {
  /** What a number, a version, a table of numbers or an indentation grows by. */
  private static final Pattern NUMERIC_TEXT = Pattern.compile("(?:0[xX]|[0-9\\s.,:])*+");

  /** Bounds the comparisons for each character, which periodic text would make quadratic. */
  private static final int MAX_COMPARISONS_PER_CHARACTER = 256;

  private static final int AMBIGUOUS_OFFSET = -1;

  private final String before;
  private final String after;
  private long remainingComparisonCount;

  DuplicatedText(String before, String after) {
    this.before = before;
    this.after = after;
    this.remainingComparisonCount = (long) MAX_COMPARISONS_PER_CHARACTER * after.length();
  }

  /** Returns whether {@code after} differs from {@code before} only by duplicated text. */
  boolean explainsWholeChange() {
    return isDuplication(before, after);
  }

  /**
   * Returns whether one hunk differs only by duplicated text. The hunks are separated by the lines
   * that occur once in each version.
   */
  boolean explainsAnyHunk() {
    Map<String, Integer> beforeOffsets = indexLines(before);
    Map<String, Integer> afterOffsets = indexLines(after);
    int beforeStart = 0;
    int afterStart = 0;
    for (int offset = 0; offset < before.length(); offset = findLineEnd(before, offset)) {
      String line = before.substring(offset, findLineEnd(before, offset));
      int afterOffset = afterOffsets.getOrDefault(line, AMBIGUOUS_OFFSET);
      if (afterOffset >= afterStart
          && beforeOffsets.getOrDefault(line, AMBIGUOUS_OFFSET) == offset) {
        if (isDuplication(
            before.substring(beforeStart, offset), after.substring(afterStart, afterOffset))) {
          return true;
        }
        beforeStart = offset + line.length();
        afterStart = afterOffset + line.length();
      }
    }
    return isDuplication(before.substring(beforeStart), after.substring(afterStart));
  }

  private boolean isDuplication(String original, String changed) {
    boolean hasSignificantCopy = false;
    int originalOffset = 0;
    int changedOffset = 0;
    while (changedOffset < changed.length()) {
      if (originalOffset < original.length()
          && original.charAt(originalOffset) == changed.charAt(changedOffset)) {
        originalOffset++;
        changedOffset++;
        continue;
      }
      int length = findCopyLength(original, originalOffset, changed, changedOffset);
      if (length == 0) {
        return false;
      }
      hasSignificantCopy |= isSignificant(changed.substring(changedOffset, changedOffset + length));
      changedOffset += length;
    }
    return hasSignificantCopy && originalOffset == original.length();
  }

  /**
   * Returns the length of the shortest text at {@code changedOffset} that also precedes {@code
   * originalOffset}, and after which both versions continue alike, or 0 if there is none.
   */
  private int findCopyLength(
      String original, int originalOffset, String changed, int changedOffset) {
    int growth = (changed.length() - changedOffset) - (original.length() - originalOffset);
    for (int length = 1;
        length <= Math.min(growth, originalOffset) && remainingComparisonCount > 0;
        length++) {
      int matchCount = 0;
      while (matchCount < length
          && original.charAt(originalOffset - length + matchCount)
              == changed.charAt(changedOffset + matchCount)) {
        matchCount++;
      }
      remainingComparisonCount -= matchCount + 1;
      if (matchCount == length
          && (originalOffset == original.length()
              || original.charAt(originalOffset) == changed.charAt(changedOffset + length))) {
        return length;
      }
    }
    return 0;
  }

  /** A single character is also doubled by the correction of a word, or in a longer underline. */
  private static boolean isSignificant(String copy) {
    return copy.chars().distinct().count() > 1 && !NUMERIC_TEXT.matcher(copy).matches();
  }

  /** Returns the offset of each line, or {@link #AMBIGUOUS_OFFSET} if it occurs several times. */
  private static Map<String, Integer> indexLines(String text) {
    Map<String, Integer> offsets = new HashMap<>();
    for (int offset = 0; offset < text.length(); offset = findLineEnd(text, offset)) {
      offsets.merge(
          text.substring(offset, findLineEnd(text, offset)), offset, (_, _) -> AMBIGUOUS_OFFSET);
    }
    return offsets;
  }

  private static int findLineEnd(String text, int offset) {
    int newline = text.indexOf('\n', offset);
    return newline < 0 ? text.length() : newline + 1;
  }
}
