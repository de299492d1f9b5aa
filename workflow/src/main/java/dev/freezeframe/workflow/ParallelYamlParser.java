package dev.freezeframe.workflow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the tasks of a large YAML file in chunks, one per thread.
 *
 * <p>A chunk begins at a line that looks like the key of a task. It is parsed behind the file's
 * header, which ends with {@code tasks:}, and with a sentinel task in place of the next chunk. If
 * the parser finds the sentinel as the last task and on the expected line, the next chunk does
 * begin with a task. In every other case, errors included, there is no result, and the caller
 * parses the file sequentially.
 */
final class ParallelYamlParser {
  private static final int MIN_CHUNK_BYTES = 128 << 10;
  private static final int MAX_HEADER_BYTES = 64 << 10;
  private static final String KEY_START = "[\\w\"']";

  /** Group 1 is the indentation of the first task. */
  private static final Pattern FIRST_TASK =
      Pattern.compile("(?m)^tasks:(?: *(?:#.*)?\\r?\\n){1,100}( +)" + KEY_START);

  private record Chunk(int start, int end, int firstLine, int nextLine) {}

  private record ParsedChunk(Node.Mapping root, int tasksFieldIndex, Node.Mapping tasks) {
    boolean endsWithTaskAt(int line) {
      return root.lastLine() == line && tasks.fields().getLast().line() == line;
    }
  }

  private final Path file;
  private final byte[] content;
  private final int headerBytes;
  private final int headerLineCount;
  private final String indentation;

  private ParallelYamlParser(Path file, byte[] content, Matcher firstTask) {
    this.file = file;
    this.content = content;
    this.headerBytes = firstTask.start(1);
    this.headerLineCount = countLines(0, headerBytes);
    this.indentation = firstTask.group(1);
  }

  /** Returns what {@link YamlDocumentParser#parseText} would, or nothing. */
  static Optional<Node> tryParse(Path file, byte[] content) {
    int chunkCount = Math.min(content.length / MIN_CHUNK_BYTES, ParallelRanges.MAX_THREAD_COUNT);
    return chunkCount > 1 ? tryParse(file, content, chunkCount) : Optional.empty();
  }

  static Optional<Node> tryParse(Path file, byte[] content, int maxChunkCount) {
    // One character per byte, so that the offset of a match is an index of content.
    String text = new String(content, ISO_8859_1);
    Matcher firstTask =
        FIRST_TASK.matcher(text).region(0, Math.min(content.length, MAX_HEADER_BYTES));
    if (!firstTask.find()) {
      return Optional.empty();
    }
    ParallelYamlParser parser = new ParallelYamlParser(file, content, firstTask);
    List<Chunk> chunks = parser.splitTasks(text, maxChunkCount);
    List<ParsedChunk> parsed =
        ParallelRanges.mapIndexes(
                chunks.size(),
                /* minCountPerThread= */ 1,
                index -> parser.parseChunk(chunks.get(index), chunks.size()))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    return parsed.size() == chunks.size() ? Optional.of(joinChunks(parsed)) : Optional.empty();
  }

  private List<Chunk> splitTasks(String text, int maxChunkCount) {
    Matcher nextTask = Pattern.compile("\\n" + indentation + KEY_START).matcher(text);
    int minChunkBytes = Math.ceilDiv(content.length - headerBytes, maxChunkCount);
    List<Chunk> chunks = new ArrayList<>();
    for (int start = headerBytes; start < content.length; start = chunks.getLast().end()) {
      int end =
          nextTask.find(Math.min(content.length, start + minChunkBytes))
              ? nextTask.start() + 1
              : content.length;
      int firstLine = chunks.isEmpty() ? headerLineCount + 1 : chunks.getLast().nextLine();
      chunks.add(new Chunk(start, end, firstLine, firstLine + countLines(start, end)));
    }
    return chunks;
  }

  private int countLines(int start, int end) {
    int lineCount = 0;
    for (int index = start; index < end; index++) {
      lineCount += content[index] == '\n' ? 1 : 0;
    }
    return lineCount;
  }

  private Optional<ParsedChunk> parseChunk(Chunk chunk, int chunkCount) {
    boolean hasSentinel = chunk.end() < content.length;
    ByteArrayOutputStream document = new ByteArrayOutputStream();
    document.write(content, 0, headerBytes);
    document.write(content, chunk.start(), chunk.end() - chunk.start());
    if (hasSentinel) {
      document.writeBytes((indentation + "sentinel: task\n").getBytes(ISO_8859_1));
    }
    int skippedLineCount = chunk.firstLine() - 1 - headerLineCount;
    return YamlDocumentParser.tryParseChunk(
            file,
            document.toByteArray(),
            DocumentBudget.createShare(file, chunkCount),
            line -> line <= headerLineCount ? line : line + skippedLineCount)
        .flatMap(root -> findTasks(root, chunk.firstLine()))
        .filter(parsed -> !hasSentinel || parsed.endsWithTaskAt(chunk.nextLine()));
  }

  private static Optional<ParsedChunk> findTasks(Node document, int firstLine) {
    if (document instanceof Node.Mapping root) {
      for (int index = 0; index < root.fields().size(); index++) {
        if (root.fields().get(index).value() instanceof Node.Mapping tasks
            && tasks.line() == firstLine) {
          return Optional.of(new ParsedChunk(root, index, tasks));
        }
      }
    }
    return Optional.empty();
  }

  /** The last chunk has the top-level keys that follow the tasks, as well as the header. */
  private static Node joinChunks(List<ParsedChunk> chunks) {
    List<Node.Field> tasks = new ArrayList<>();
    for (ParsedChunk chunk : chunks) {
      if (!tasks.isEmpty()) {
        // The sentinel of the previous chunk.
        tasks.removeLast();
      }
      tasks.addAll(chunk.tasks().fields());
    }
    ParsedChunk last = chunks.getLast();
    List<Node.Field> fields = new ArrayList<>(last.root().fields());
    Node.Field tasksField = fields.get(last.tasksFieldIndex());
    Node joined =
        new Node.Mapping(tasks, chunks.getFirst().tasks().line(), last.tasks().lastLine());
    fields.set(last.tasksFieldIndex(), new Node.Field(tasksField.key(), tasksField.line(), joined));
    return new Node.Mapping(fields, last.root().line(), last.root().lastLine());
  }
}
