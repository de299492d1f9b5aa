package dev.freezeframe.worker.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.freezeframe.condition.LogPattern;
import dev.freezeframe.protocol.LogSearchReply;
import dev.freezeframe.protocol.LogSearchRequest;
import dev.freezeframe.protocol.TaskLogPage;
import dev.freezeframe.protocol.TaskLogRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.OptionalInt;

/** Finds the matching lines of one request's logs. Not thread-safe. */
final class LogSearcher {
  interface PageReader {
    TaskLogPage readPage(TaskLogRequest request) throws IOException;
  }

  /** A longer line is searched in parts of about this size. */
  private static final int MAX_LINE_BYTES = 1 << 20;

  static final int MAX_EXCERPT_LENGTH = 1000;

  private final PageReader reader;
  private final LogSearchRequest request;
  private final LogPattern pattern;
  private int remainingLineCount;

  LogSearcher(PageReader reader, LogSearchRequest request) {
    this.reader = reader;
    this.request = request;
    this.pattern = new LogPattern(request.getPattern());
    this.remainingLineCount = request.getMaxLineCount();
  }

  LogSearchReply searchLogs() {
    LogSearchReply.Builder reply = LogSearchReply.newBuilder();
    for (TaskLogRequest log : request.getLogsList()) {
      LogSearchReply.Result.Builder result = reply.addResultsBuilder();
      try {
        searchLog(log, result);
      } catch (IOException e) {
        remainingLineCount += result.getLinesCount();
        result.clear().setError(String.valueOf(e.getMessage()));
      }
    }
    return reply.build();
  }

  /** Stops at the size that the log had at first, since its task may keep writing. */
  @SuppressWarnings("ThreadPriorityCheck")
  private void searchLog(TaskLogRequest log, LogSearchReply.Result.Builder result)
      throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    int lineNumber = 1;
    long sizeBytes = Long.MAX_VALUE;
    for (long offsetBytes = 0; offsetBytes < sizeBytes; ) {
      TaskLogPage page = reader.readPage(log.toBuilder().setOffsetBytes(offsetBytes).build());
      byte[] data = page.getData().toByteArray();
      sizeBytes = data.length == 0 ? 0 : Math.min(sizeBytes, page.getSizeBytes());
      offsetBytes += data.length;
      int lineStart = 0;
      for (int index = 0; index < data.length; index++) {
        if (data[index] == '\n') {
          line.write(data, lineStart, index - lineStart);
          searchLine(line, lineNumber++, result);
          lineStart = index + 1;
        }
      }
      line.write(data, lineStart, data.length - lineStart);
      if (line.size() >= MAX_LINE_BYTES) {
        searchLine(line, lineNumber, result);
      }
      // A virtual thread is not preempted, and the worker has few carriers.
      Thread.yield();
    }
    if (line.size() > 0) {
      searchLine(line, lineNumber, result);
    }
  }

  private void searchLine(
      ByteArrayOutputStream content, int number, LogSearchReply.Result.Builder result) {
    String line = content.toString(UTF_8);
    content.reset();
    line = line.endsWith("\r") ? line.substring(0, line.length() - 1) : line;
    OptionalInt matchIndex = pattern.findMatch(line);
    if (matchIndex.isEmpty()) {
      return;
    }
    result.setMatchCount(result.getMatchCount() + 1);
    if (remainingLineCount > 0) {
      remainingLineCount--;
      // The conversion replaces half of a surrogate pair at either end.
      ByteString excerpt = ByteString.copyFromUtf8(createExcerpt(line, matchIndex.getAsInt()));
      result.addLinesBuilder().setNumber(number).setTextBytes(excerpt);
    }
  }

  private static String createExcerpt(String line, int matchIndex) {
    if (line.length() <= MAX_EXCERPT_LENGTH) {
      return line;
    }
    int start =
        Math.clamp(matchIndex - MAX_EXCERPT_LENGTH / 4, 0, line.length() - MAX_EXCERPT_LENGTH);
    int end = start + MAX_EXCERPT_LENGTH;
    return (start > 0 ? "..." : "")
        + line.substring(start, end)
        + (end < line.length() ? "..." : "");
  }
}
