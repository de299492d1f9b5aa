package dev.freezeframe.dap;

import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** The attributes of a {@code launch} or {@code attach} request. */
record LaunchAttributes(Map<String, Object> values) {
  String getText(String name) {
    return findText(name)
        .orElseThrow(
            () -> new IllegalArgumentException("the attribute \"" + name + "\" is required"));
  }

  Optional<Path> findPath(String name) {
    return findText(name).map(Path::of);
  }

  boolean isSet(String name) {
    return values.get(name) instanceof Boolean flag && flag;
  }

  private Optional<String> findText(String name) {
    return Optional.ofNullable(values.get(name))
        .map(Object::toString)
        .filter(text -> !text.isEmpty());
  }
}
