package dev.freezeframe.worker.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.condition.LogPattern;
import dev.freezeframe.protocol.LogSearchReply;
import dev.freezeframe.protocol.LogSearchRequest;
import dev.freezeframe.protocol.TaskLogPage;
import dev.freezeframe.protocol.TaskLogRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Gatherers;

/** Finds the matching lines of logs. An instance searches one slice of a request. */
final class LogSearcher {
  interface PageReader {
    TaskLogPage readPage(TaskLogRequest request) throws IOException;
  }

  /** A longer line is searched in parts of about this size. */
  private static final int MAX_LINE_BYTES = 1 << 20;

  static final int MAX_EXCERPT_LENGTH = 1000;

  /** RE2/J is slow without a literal prefix. Half of the worker's carriers stay free. */
  private static final int MAX_THREAD_COUNT = 4;

  private final PageReader reader;
  private final LogSearchRequest request;
  private final LogPattern pattern;
  private final LogSearchReply.Builder reply = LogSearchReply.newBuilder();
  private int remainingLineCount;

  private LogSearcher(PageReader reader, LogSearchRequest request) {
    this.reader = reader;
    this.request = request;
    this.pattern = new LogPattern(request.getPattern());
    this.remainingLineCount = request.getMaxLineCount();
  }

  /** Searches consecutive slices of the logs concurrently. The first logs get the lines. */
  static LogSearchReply searchLogs(PageReader reader, LogSearchRequest request)
      throws InterruptedException {
    int sliceSize = Math.max(1, Math.ceilDiv(request.getLogsCount(), MAX_THREAD_COUNT));
    List<LogSearcher> searchers =
        request.getLogsList().stream()
            .gather(Gatherers.windowFixed(sliceSize))
            .map(logs -> request.toBuilder().clearLogs().addAllLogs(logs).build())
            .map(slice -> new LogSearcher(reader, slice))
            .toList();
    ParallelTasks.runAll(searchers, MAX_THREAD_COUNT, LogSearcher::searchSlice);
    LogSearchReply.Builder merged = LogSearchReply.newBuilder();
    int freeLineCount = request.getMaxLineCount();
    for (LogSearcher searcher : searchers) {
      for (LogSearchReply.Result result : searcher.reply.getResultsList()) {
        int lineCount = Math.min(freeLineCount, result.getLinesCount());
        freeLineCount -= lineCount;
        merged.addResults(
            result.toBuilder()
                .clearLines()
                .addAllLines(result.getLinesList().subList(0, lineCount)));
      }
    }
    return merged.build();
  }

  private void searchSlice() {
    for (TaskLogRequest log : request.getLogsList()) {
      LogSearchReply.Result.Builder result = reply.addResultsBuilder();
      try {
        searchLog(log, result);
      } catch (IOException e) {
        remainingLineCount += result.getLinesCount();
        result.clear().setError(String.valueOf(e.getMessage()));
      }
    }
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
