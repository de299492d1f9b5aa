package dev.freezeframe.workflow;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.workflow.Node.Field;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Reads typed values from the fields of one document, and reports errors with file and line. */
final class FieldReader {
  private final Path file;

  FieldReader(Path file) {
    this.file = file;
  }

  /**
   * Returns the entries of a mapping. A null value is an empty mapping.
   *
   * @param keyKind the term for a key in the error about a duplicate
   */
  Map<String, Field> readMapping(Field field, String keyKind) {
    if (isNull(field.value())) {
      return Map.of();
    }
    if (!(field.value() instanceof Node.Mapping mapping)) {
      throw createTypeError(field, "a mapping");
    }
    Map<String, Field> fields = LinkedHashMap.newLinkedHashMap(mapping.fields().size());
    for (Field entry : mapping.fields()) {
      Field earlier = fields.put(entry.key(), entry);
      if (earlier != null) {
        throw createError(
            entry.line(),
            "duplicate %s %s, first defined on line %d"
                .formatted(keyKind, Diagnostics.quoteValue(entry.key()), earlier.line()));
      }
    }
    return fields;
  }

  Map<String, String> readTextMapping(Field field) {
    Map<String, String> values = new LinkedHashMap<>();
    readMapping(field, "key").forEach((key, entry) -> values.put(key, readText(entry)));
    return values;
  }

  /** Returns the items of a list. A null value is an empty list, and other text is one item. */
  List<Node.Scalar> readList(Field field) {
    return switch (field.value()) {
      case Node.Scalar scalar -> scalar.isNull() ? List.of() : List.of(scalar);
      case Node.Mapping _ -> throw createTypeError(field, "a list");
      case Node.Sequence sequence -> {
        List<Node.Scalar> items = new ArrayList<>(sequence.items().size());
        for (Node item : sequence.items()) {
          if (!(item instanceof Node.Scalar scalar)) {
            throw createError(
                item.line(),
                "each item of %s must be text, but one is %s"
                    .formatted(Diagnostics.quoteValue(field.key()), describeType(item)));
          }
          items.add(scalar);
        }
        yield items;
      }
    };
  }

  String readText(Field field) {
    if (!(field.value() instanceof Node.Scalar scalar)) {
      throw createTypeError(field, "text");
    }
    return scalar.text();
  }

  /** Applies a parser that throws {@link IllegalArgumentException} to the text of a field. */
  <T> T readValue(Field field, Function<String, T> parser) {
    try {
      return parser.apply(readText(field));
    } catch (IllegalArgumentException e) {
      throw createError(field.line(), Diagnostics.quoteValue(field.key()) + ": " + e.getMessage());
    }
  }

  String readPath(Node.Scalar item) {
    try {
      return WorkflowPaths.normalizePath(item.text());
    } catch (IllegalArgumentException e) {
      throw createError(item.line(), requireNonNull(e.getMessage()));
    }
  }

  InvalidWorkflowException createUnknownKeyError(Field field, String expectedKeys) {
    return createError(
        field.line(),
        "unknown key " + Diagnostics.quoteValue(field.key()) + "; expected " + expectedKeys);
  }

  InvalidWorkflowException createError(int line, String cause) {
    return new InvalidWorkflowException(file, line, cause);
  }

  static boolean isNull(Node node) {
    return node instanceof Node.Scalar scalar && scalar.isNull();
  }

  private InvalidWorkflowException createTypeError(Field field, String expectedType) {
    return createError(
        field.line(),
        "%s must be %s, but is %s"
            .formatted(
                Diagnostics.quoteValue(field.key()), expectedType, describeType(field.value())));
  }

  private static String describeType(Node node) {
    return switch (node) {
      case Node.Scalar scalar -> "the text " + Diagnostics.quoteValue(scalar.text());
      case Node.Sequence _ -> "a list";
      case Node.Mapping _ -> "a mapping";
    };
  }
}
