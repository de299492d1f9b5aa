package dev.freezeframe.workflow;

import java.nio.file.Path;

/** Enforces the limits on nesting and on expanded size while a document is parsed. */
final class DocumentBudget {
  /** An amount of content after aliases are expanded. */
  record Size(long valueCount, long characterCount) {
    Size subtract(Size other) {
      return new Size(valueCount - other.valueCount, characterCount - other.characterCount);
    }
  }

  private final Path file;
  private long valueCount;
  private long characterCount;

  DocumentBudget(Path file) {
    this.file = file;
  }

  /** Returns one of {@code shareCount} budgets that together stay within the limits. */
  static DocumentBudget createShare(Path file, long shareCount) {
    DocumentBudget share = new DocumentBudget(file);
    share.valueCount = WorkflowLimits.MAX_VALUES - WorkflowLimits.MAX_VALUES / shareCount;
    share.characterCount =
        WorkflowLimits.MAX_FILE_BYTES - WorkflowLimits.MAX_FILE_BYTES / shareCount;
    return share;
  }

  Size getUsedSize() {
    return new Size(valueCount, characterCount);
  }

  void addUsage(long addedValues, long addedCharacters, int line) {
    valueCount += addedValues;
    characterCount += addedCharacters;
    if (valueCount > WorkflowLimits.MAX_VALUES || characterCount > WorkflowLimits.MAX_FILE_BYTES) {
      throw new InvalidWorkflowException(
          file,
          line,
          "with aliases expanded, the document exceeds the limit of %d values or %d MiB of text"
              .formatted(WorkflowLimits.MAX_VALUES, WorkflowLimits.MAX_FILE_BYTES >> 20));
    }
  }

  void checkDepth(int depth, int line) {
    if (depth > WorkflowLimits.MAX_NESTING_DEPTH) {
      throw new InvalidWorkflowException(
          file,
          line,
          "nesting exceeds the limit of " + WorkflowLimits.MAX_NESTING_DEPTH + " levels");
    }
  }
}
