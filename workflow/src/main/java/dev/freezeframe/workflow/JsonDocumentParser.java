package dev.freezeframe.workflow;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Parses JSON, with optional comments and trailing commas, into {@link Node} values. */
final class JsonDocumentParser {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_TRAILING_COMMA)
          // Task IDs are keys, and each occurs once. Similar IDs collide in the table of names.
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .build();

  private final JsonParser parser;
  private final DocumentBudget budget;

  private JsonDocumentParser(Path file, JsonParser parser) {
    this.parser = parser;
    this.budget = new DocumentBudget(file);
  }

  static Node parseText(Path file, byte[] content) throws IOException {
    JsonParser parser = FACTORY.createParser(content);
    JsonDocumentParser document = new JsonDocumentParser(file, parser);
    try (parser) {
      if (parser.nextToken() == null) {
        throw new InvalidWorkflowException(file, 1, "the file is empty");
      }
      Node root = document.parseValue(1);
      if (parser.nextToken() != null) {
        throw new InvalidWorkflowException(
            file, document.getLine(), "the file has more than one JSON document");
      }
      return root;
    } catch (JsonProcessingException e) {
      int line = requireNonNullElse(e.getLocation(), parser.currentLocation()).getLineNr();
      throw new InvalidWorkflowException(file, line, "invalid JSON: " + e.getOriginalMessage());
    }
  }

  private Node parseValue(int depth) throws IOException {
    int line = getLine();
    budget.checkDepth(depth, line);
    budget.addUsage(1, 0, line);
    return switch (parser.currentToken()) {
      case START_OBJECT -> parseObject(depth, line);
      case START_ARRAY -> parseArray(depth, line);
      case VALUE_NULL -> new Node.Scalar("", true, line, line);
      default -> new Node.Scalar(parser.getText(), false, line, line);
    };
  }

  private Node parseObject(int depth, int line) throws IOException {
    List<Node.Field> fields = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String key = parser.currentName();
      int keyLine = getLine();
      budget.addUsage(1, 0, keyLine);
      parser.nextToken();
      fields.add(new Node.Field(key, keyLine, parseValue(depth + 1)));
    }
    return new Node.Mapping(List.copyOf(fields), line, getLine());
  }

  private Node parseArray(int depth, int line) throws IOException {
    List<Node> items = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      items.add(parseValue(depth + 1));
    }
    return new Node.Sequence(List.copyOf(items), line, getLine());
  }

  private int getLine() {
    return parser.currentTokenLocation().getLineNr();
  }
}
