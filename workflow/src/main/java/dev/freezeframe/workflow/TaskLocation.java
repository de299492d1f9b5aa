package dev.freezeframe.workflow;

/** The lines of a workflow file that define a task, numbered from 1 and inclusive. */
public record TaskLocation(String task, int firstLine, int lastLine) {
  public boolean containsLine(int line) {
    return firstLine <= line && line <= lastLine;
  }
}
