package dev.freezeframe.ninja.manifest;

import java.util.List;
import java.util.function.UnaryOperator;

/** Text with variable references that have not been expanded. */
record Template(List<Part> parts) {
  /** Nested references can double a value at each level. */
  static final int MAX_EXPANDED_LENGTH = 64 << 20;

  record Part(String text, boolean isVariable) {}

  boolean isEmpty() {
    return parts.isEmpty();
  }

  String expandVariables(UnaryOperator<String> variables, ManifestLocation location) {
    if (parts.size() == 1
        && !parts.getFirst().isVariable()
        && parts.getFirst().text().length() <= MAX_EXPANDED_LENGTH) {
      return parts.getFirst().text();
    }
    StringBuilder expanded = new StringBuilder();
    for (Part part : parts) {
      expanded.append(part.isVariable() ? variables.apply(part.text()) : part.text());
      if (expanded.length() > MAX_EXPANDED_LENGTH) {
        throw location.createError(
            "a value expands to more than " + MAX_EXPANDED_LENGTH + " characters");
      }
    }
    return expanded.toString();
  }
}
