package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.LogSearchReply;
import dev.freezeframe.protocol.LogSearchRequest;
import dev.freezeframe.protocol.TaskLogPage;
import dev.freezeframe.protocol.TaskLogRequest;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogSearcherTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 1000})
  void findsLinesAcrossPages(int pageBytes) throws Exception {
    LogSearchReply.Result result =
        searchLog("ok\r\nFehler: ü\r\n\nFehler: ü x\nFehler: ü", "^F.*: ü$", pageBytes);

    assertThat(result.getLinesList())
        .extracting(line -> line.getNumber() + " " + line.getText())
        .containsExactly("2 Fehler: ü", "5 Fehler: ü");
  }

  @Test
  void countsMatchesBeyondTheLimitAndShortensLongLines() throws Exception {
    LogSearchReply.Result result =
        searchLog(("x".repeat(5000) + "error\n").repeat(5), "error", 4096);

    assertThat(result.getMatchCount()).isEqualTo(5);
    assertThat(result.getLinesList())
        .hasSize(3)
        .allMatch(
            line ->
                line.getText()
                    .equals("..." + "x".repeat(LogSearcher.MAX_EXCERPT_LENGTH - 5) + "error"));
  }

  @Test
  void keepsTheOrderOfTheLogsAndGivesTheLinesToTheFirstReadableOnes() throws Exception {
    LogSearchRequest.Builder request =
        LogSearchRequest.newBuilder().setPattern("log").setMaxLineCount(7);
    IntStream.range(0, 9)
        .forEach(index -> request.addLogsBuilder().getAttemptBuilder().setTask(index));
    LogSearcher.PageReader reader =
        log -> {
          int task = log.getAttempt().getTask();
          if (task == 1) {
            throw new IOException("damaged");
          }
          ByteString content = ByteString.copyFromUtf8("log\n".repeat(task));
          return TaskLogPage.newBuilder().setSizeBytes(content.size()).setData(content).build();
        };

    assertThat(LogSearcher.searchLogs(reader, request.build()).getResultsList())
        .extracting(
            result -> result.getError() + result.getLinesCount() + "/" + result.getMatchCount())
        .containsExactly("0/0", "damaged0/0", "2/2", "3/3", "2/4", "0/5", "0/6", "0/7", "0/8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(", "(?=a)", "((a{1000}){1000}){1000}"})
  void refusesAPatternThatIsInvalidOrTooLarge(String pattern) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> searchLog("", pattern, 1))
        .withMessageContaining("pattern");
  }

  private static LogSearchReply.Result searchLog(String log, String pattern, int pageBytes)
      throws InterruptedException {
    ByteString content = ByteString.copyFromUtf8(log);
    LogSearcher.PageReader reader =
        request -> {
          int start = (int) request.getOffsetBytes();
          return TaskLogPage.newBuilder()
              .setSizeBytes(content.size())
              .setData(content.substring(start, Math.min(content.size(), start + pageBytes)))
              .build();
        };
    LogSearchRequest request =
        LogSearchRequest.newBuilder()
            .setPattern(pattern)
            .setMaxLineCount(3)
            .addLogs(TaskLogRequest.getDefaultInstance())
            .build();
    return LogSearcher.searchLogs(reader, request).getResults(0);
  }
}
