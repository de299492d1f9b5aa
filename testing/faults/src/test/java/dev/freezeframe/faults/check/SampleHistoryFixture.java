package dev.freezeframe.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a correct history to modify, and assertions on the checker's report. */
abstract class SampleHistoryFixture {
  final SampleHistory history = new SampleHistory();

  @TempDir Path directory;

  final void expectNoViolation() throws IOException {
    Report report = history.checkHistory(directory);
    assertThat(report.getViolatedPromises()).as("%s", report).isEmpty();
  }

  final void expectViolation(Promise promise, String text) throws IOException {
    assertThat(history.checkHistory(directory).toString().lines())
        .anyMatch(line -> line.startsWith(promise.name()) && line.contains(text));
  }
}
