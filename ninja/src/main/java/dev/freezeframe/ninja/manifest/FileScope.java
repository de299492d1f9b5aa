package dev.freezeframe.ninja.manifest;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The variables and rules of a manifest and its includes. A subninja's scope has a parent. */
final class FileScope {
  final Map<String, String> variables = new HashMap<>();
  final Map<String, NinjaRule> rules = new HashMap<>();
  private final @Nullable FileScope parent;

  FileScope(@Nullable FileScope parent) {
    this.parent = parent;
  }

  /** Returns the empty string for a variable that is not set. */
  String getVariable(String name) {
    String value = variables.get(name);
    if (value != null) {
      return value;
    }
    return parent == null ? "" : parent.getVariable(name);
  }

  Optional<NinjaRule> findRule(String name) {
    NinjaRule rule = rules.get(name);
    return rule != null || parent == null ? Optional.ofNullable(rule) : parent.findRule(name);
  }
}
