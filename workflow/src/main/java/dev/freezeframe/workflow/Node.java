package dev.freezeframe.workflow;

import java.util.List;

/** A value in a YAML or JSON document. Lines are numbered from 1. */
sealed interface Node {
  int line();

  int lastLine();

  /**
   * A scalar as it was typed. The key that it belongs to decides its type, so an unquoted {@code
   * 007} or {@code no} stays text.
   *
   * @param isNull whether the value is omitted or is an unquoted {@code null} or {@code ~}
   */
  record Scalar(String text, boolean isNull, int line, int lastLine) implements Node {}

  /** A list. */
  record Sequence(List<Node> items, int line, int lastLine) implements Node {}

  /** A mapping in document order. It may contain a key twice. */
  record Mapping(List<Field> fields, int line, int lastLine) implements Node {}

  /** One entry of a mapping, with the line of its key. */
  record Field(String key, int line, Node value) {}
}
