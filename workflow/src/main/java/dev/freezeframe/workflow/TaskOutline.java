package dev.freezeframe.workflow;

import java.util.Map;

/** What an editor needs to know about a task. Lines are numbered from 1 and inclusive. */
public record TaskOutline(
    String task, int firstLine, int lastLine, String command, Map<String, String> environment) {
  public boolean containsLine(int line) {
    return firstLine <= line && line <= lastLine;
  }
}
