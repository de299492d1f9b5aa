package dev.freezeframe.condition;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.OptionalInt;

/** A user's regular expression for the lines of logs. It matches in linear time. Thread-safe. */
public final class LogPattern {
  private static final int MAX_LENGTH = 1000;

  /** RE2/J expands counted repetitions, and does not limit the product of nested ones. */
  private static final long MAX_REPETITION_PRODUCT = 100_000;

  private static final Pattern REPETITION = Pattern.compile("\\{(?:\\d+,)?(\\d{1,4}),?\\}");

  private final Pattern pattern;

  /** Throws an {@link IllegalArgumentException} whose message is for the user. */
  public LogPattern(String expression) {
    if (expression.length() > MAX_LENGTH) {
      throw new IllegalArgumentException("the pattern has more than " + MAX_LENGTH + " characters");
    }
    if (computeRepetitionProduct(expression) > MAX_REPETITION_PRODUCT) {
      throw new IllegalArgumentException(
          "the repetition counts of the pattern multiply to more than " + MAX_REPETITION_PRODUCT);
    }
    try {
      pattern = Pattern.compile(expression);
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException("the pattern is not valid RE2: " + e.getMessage(), e);
    }
  }

  /** Only the repetition of a group can contain another one, so single characters count once. */
  private static double computeRepetitionProduct(String expression) {
    double groupProduct = 1;
    double maxCount = 1;
    for (Matcher repetition = REPETITION.matcher(expression); repetition.find(); ) {
      int count = Math.max(1, Integer.parseInt(repetition.group(1)));
      if (expression.startsWith(")", repetition.start() - 1)) {
        groupProduct *= count;
      } else {
        maxCount = Math.max(maxCount, count);
      }
    }
    return groupProduct * maxCount;
  }

  /** Returns the index at which the first match in {@code line} begins. */
  public OptionalInt findMatch(String line) {
    Matcher matcher = pattern.matcher(line);
    return matcher.find() ? OptionalInt.of(matcher.start()) : OptionalInt.empty();
  }
}
