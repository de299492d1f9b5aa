package dev.freezeframe.workflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import org.snakeyaml.engine.v2.common.Anchor;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.NodeEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.events.SequenceStartEvent;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.parser.Parser;
import org.snakeyaml.engine.v2.parser.ParserImpl;
import org.snakeyaml.engine.v2.scanner.StreamReader;

/** Parses YAML into {@link Node} values, and resolves aliases and merge keys. */
final class YamlDocumentParser {
  private static final String MERGE_KEY = "<<";
  private static final String STANDARD_TAG_PREFIX = "tag:yaml.org,2002:";
  private static final Set<String> NULL_SPELLINGS = Set.of("", "~", "null", "Null", "NULL");

  /** The scanner copies an unfinished token at each refill, so long tokens need a large buffer. */
  private static final int MIN_BUFFER_CHARACTERS = 1 << 16;

  private static final int MAX_REFILL_COUNT = 64;

  /** The depth of the mapping from task IDs to tasks. */
  private static final int TASKS_DEPTH = 2;

  private record AnchoredValue(Node node, DocumentBudget.Size size) {}

  private final Path file;
  private final StreamReader reader;
  private final Parser parser;
  private final DocumentBudget budget;
  private final IntUnaryOperator toFileLine;
  private final Map<Anchor, AnchoredValue> anchors = new HashMap<>();

  /** The last line of the most recent scalar or alias. */
  private int lastContentLine = 1;

  /** An anchor was redefined or tasks were merged, either of which can change distant tasks. */
  private boolean affectsOtherChunks;

  private YamlDocumentParser(
      Path file, byte[] content, DocumentBudget budget, IntUnaryOperator toFileLine) {
    LoadSettings settings =
        LoadSettings.builder()
            .setCodePointLimit(WorkflowLimits.MAX_FILE_BYTES)
            .setBufferSize(Math.max(MIN_BUFFER_CHARACTERS, content.length / MAX_REFILL_COUNT))
            .build();
    this.file = file;
    this.reader =
        new StreamReader(settings, new YamlUnicodeReader(new ByteArrayInputStream(content)));
    this.parser = new ParserImpl(settings, reader);
    this.budget = budget;
    this.toFileLine = toFileLine;
  }

  static Node parseText(Path file, byte[] content) {
    YamlDocumentParser document =
        new YamlDocumentParser(file, content, new DocumentBudget(file), line -> line);
    try {
      return document.parseStream();
    } catch (MarkedYamlEngineException e) {
      int line = e.getProblemMark().orElseThrow().getLine() + 1;
      throw new InvalidWorkflowException(
          file, line, describeSyntaxError(e) + describeNoBreakSpace(content, line));
    } catch (YamlEngineException e) {
      String cause =
          e.getCause() instanceof CharacterCodingException
              ? "the text is not valid UTF-8; save the file as UTF-8"
              : e.getMessage();
      throw new InvalidWorkflowException(
          file, document.reader.getLine() + 1, "invalid YAML on or after this line: " + cause);
    }
  }

  /**
   * Parses a chunk for {@link ParallelYamlParser}, unless it is invalid or affects other chunks.
   */
  static Optional<Node> tryParseChunk(
      Path file, byte[] content, DocumentBudget budget, IntUnaryOperator toFileLine) {
    YamlDocumentParser document = new YamlDocumentParser(file, content, budget, toFileLine);
    try {
      Node root = document.parseStream();
      return document.affectsOtherChunks ? Optional.empty() : Optional.of(root);
    } catch (YamlEngineException | InvalidWorkflowException _) {
      return Optional.empty();
    }
  }

  private static String describeSyntaxError(MarkedYamlEngineException error) {
    String context =
        error
            .getContextMark()
            .map(mark -> " (" + error.getContext() + " on line " + (mark.getLine() + 1) + ")")
            .orElse("");
    return "invalid YAML: " + error.getProblem() + context;
  }

  /** Text from a web page often has this character, which YAML does not treat as a separator. */
  private static String describeNoBreakSpace(byte[] content, int errorLine) {
    // After "key:" it makes the parser fail only on the following line.
    int firstLine = Math.max(1, errorLine - 1);
    List<String> lines =
        new String(content, UTF_8).lines().limit(errorLine).skip(firstLine - 1L).toList();
    for (int index = 0; index < lines.size(); index++) {
      if (lines.get(index).contains("\u00a0")) {
        return "; line " + (firstLine + index) + " contains a no-break space (U+00A0)";
      }
    }
    return "";
  }

  /** Returns the only document. An empty one, as after a trailing {@code ---}, is ignored. */
  private Node parseStream() {
    Node root = null;
    while (parser.hasNext()) {
      if (parser.next().getEventId() != Event.ID.DocumentStart) {
        continue;
      }
      Node document = parseValue(1);
      if (document instanceof Node.Scalar scalar && scalar.isNull()) {
        continue;
      }
      if (root != null) {
        throw new InvalidWorkflowException(
            file, document.line(), "the file has more than one YAML document");
      }
      root = document;
    }
    if (root == null) {
      throw new InvalidWorkflowException(file, 1, "the file is empty");
    }
    return root;
  }

  private Node parseValue(int depth) {
    NodeEvent event = (NodeEvent) parser.next();
    int line = toFileLine.applyAsInt(event.getStartMark().orElseThrow().getLine() + 1);
    budget.checkDepth(depth, line);
    lastContentLine = line;
    if (event instanceof AliasEvent alias) {
      return resolveAlias(alias.getAlias(), line);
    }
    DocumentBudget.Size sizeBefore = budget.getUsedSize();
    budget.addUsage(1, 0, line);
    Node node =
        switch (event) {
          case ScalarEvent scalar -> parseScalar(scalar, line);
          case SequenceStartEvent _ -> parseSequence(depth, line);
          default -> parseMapping(depth, line);
        };
    if (event.getAnchor().isPresent()) {
      DocumentBudget.Size size = budget.getUsedSize().subtract(sizeBefore);
      affectsOtherChunks |=
          anchors.put(event.getAnchor().get(), new AnchoredValue(node, size)) != null;
    }
    return node;
  }

  private Node resolveAlias(Anchor anchor, int line) {
    AnchoredValue value = anchors.get(anchor);
    if (value == null) {
      throw new InvalidWorkflowException(
          file,
          line,
          "alias "
              + Diagnostics.quoteValue("*" + anchor.getValue())
              + " has no earlier anchor; quote the value if it is text");
    }
    budget.addUsage(value.size().valueCount(), value.size().characterCount(), line);
    return value.node();
  }

  private Node parseScalar(ScalarEvent event, int line) {
    // Dropping the tag of "run: ! grep x" would invert the command's result.
    if (event.getTag().isPresent() && !event.getTag().get().startsWith(STANDARD_TAG_PREFIX)) {
      throw new InvalidWorkflowException(
          file, line, "a value that begins with \"!\" is a YAML tag; quote the value");
    }
    String text = event.getValue();
    budget.addUsage(0, text.length(), line);
    // A block scalar ends at the start of the following line.
    int endLine = toFileLine.applyAsInt(event.getEndMark().orElseThrow().getLine() + 1);
    boolean endsAtLineStart = event.getEndMark().orElseThrow().getColumn() == 0;
    lastContentLine = Math.max(line, endsAtLineStart ? endLine - 1 : endLine);
    boolean isNull = event.isPlain() && text.length() <= 4 && NULL_SPELLINGS.contains(text);
    return new Node.Scalar(text, isNull, line, lastContentLine);
  }

  private Node parseSequence(int depth, int line) {
    List<Node> items = new ArrayList<>();
    while (!parser.checkEvent(Event.ID.SequenceEnd)) {
      items.add(parseValue(depth + 1));
    }
    parser.next();
    return new Node.Sequence(List.copyOf(items), line, lastContentLine);
  }

  private Node parseMapping(int depth, int line) {
    List<Node.Field> fields = new ArrayList<>();
    List<Node> mergedValues = new ArrayList<>();
    while (!parser.checkEvent(Event.ID.MappingEnd)) {
      if (!(parseValue(depth + 1) instanceof Node.Scalar key)) {
        throw new InvalidWorkflowException(
            file, lastContentLine, "a key must be text, not a list or mapping");
      }
      int keyLine = lastContentLine;
      Node value = parseValue(depth + 1);
      if (key.text().equals(MERGE_KEY)) {
        affectsOtherChunks |= depth <= TASKS_DEPTH;
        mergedValues.addAll(value instanceof Node.Sequence list ? list.items() : List.of(value));
      } else {
        fields.add(new Node.Field(key.text(), keyLine, value));
      }
    }
    parser.next();
    if (!mergedValues.isEmpty()) {
      mergeFields(fields, mergedValues);
    }
    return new Node.Mapping(List.copyOf(fields), line, lastContentLine);
  }

  /** A mapping's own keys take precedence, then those of the earlier merged mappings. */
  private void mergeFields(List<Node.Field> fields, List<Node> mergedValues) {
    Set<String> keys = new HashSet<>();
    fields.forEach(field -> keys.add(field.key()));
    for (Node value : mergedValues) {
      if (!(value instanceof Node.Mapping merged)) {
        throw new InvalidWorkflowException(
            file, value.line(), "the merge key \"<<\" takes a mapping or a list of mappings");
      }
      // A key that one merged mapping has twice is kept twice, so that it is reported.
      merged.fields().stream().filter(field -> !keys.contains(field.key())).forEach(fields::add);
      merged.fields().forEach(field -> keys.add(field.key()));
    }
  }
}
