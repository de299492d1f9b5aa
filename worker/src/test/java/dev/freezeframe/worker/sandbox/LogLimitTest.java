package dev.freezeframe.worker.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogLimitTest {
  @TempDir private Path directory;

  /** The numbers take 48,894 bytes up to 10,000, and more than the tail's limit up to 100,000. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 100_000})
  void keepsTheHeadAndEveryByteOfTheTail(int lineCount) throws Exception {
    String lines =
        IntStream.rangeClosed(1, lineCount)
            .mapToObj(number -> number + "\n")
            .collect(Collectors.joining());
    int omittedBytes = Math.max(0, lines.length() - LogTail.MAX_TAIL_BYTES);
    String notice =
        omittedBytes == 0
            ? ""
            : "\n[freezeframe: the log exceeds 64 MiB; "
                + omittedBytes
                + " bytes are omitted here]\n";

    try (var fixture = new LauncherFixture(directory, LauncherKind.SUBREAPER_SIGNAL)) {
      String log =
          fixture
              .launchTask(
                  "head -c %d /dev/zero; seq %d | while read -r line; do echo $line; done"
                      .formatted(LogTail.MAX_HEAD_BYTES, lineCount))
              .waitForOutput();

      assertThat(log.substring((int) LogTail.MAX_HEAD_BYTES))
          .isEqualTo(notice + lines.substring(omittedBytes));
    }
  }
}
