package dev.freezeframe.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.task.TaskExplanation.Decision;
import dev.freezeframe.faults.history.Event;
import dev.freezeframe.faults.history.Event.ComputedOutput;
import dev.freezeframe.faults.history.Event.ForcedRerun;
import dev.freezeframe.faults.history.Event.ReuseDownload;
import dev.freezeframe.faults.history.Event.StaleListing;
import dev.freezeframe.faults.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The source contains 6, so the output of {@code half.o} must contain 3. */
class ReuseCheckTest {
  private final List<Event> events = new ArrayList<>();

  @BeforeEach
  void addValidEvents() {
    events.add(new StaleListing("r-1", List.of()));
    for (boolean isNinja : List.of(false, true)) {
      addDownload(isNinja, "3", Decision.RESTORED);
      addDownload(isNinja, "3", Decision.CACHED);
    }
  }

  @Test
  void acceptsReusedResultsOfTheCurrentSource() {
    assertThat(checkHistory().getViolatedPromises()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"RESTORED", "CACHED"})
  void detectsReusedResultOfAnotherSource(Decision decision) {
    addDownload(/* isNinja= */ false, "2", decision);
    expectViolation(Promise.P6_SUPERSEDED_OUTPUTS, "output of half.o contains 2, expected 3");
  }

  @Test
  void detectsVisibleStaleResult() {
    events.add(new StaleListing("r-1", List.of("half.o")));
    expectViolation(Promise.P6_SUPERSEDED_OUTPUTS, "[half.o] were visible");
  }

  @Test
  void detectsIgnoredRerunConsumers() {
    events.add(new ForcedRerun("r-1", List.of("half.o")));
    expectViolation(Promise.P6_SUPERSEDED_OUTPUTS, "[half.o] did not execute");
  }

  @Test
  void detectsSuspendedConsumerThatExecutesOrKeepsAChangedInput() {
    events.add(new Event.SuspendedConsumer("r-1", 3, true, "old", "new"));

    expectViolation(Promise.P6_SUPERSEDED_OUTPUTS, "printed 3 bytes");
    expectViolation(Promise.P6_SUPERSEDED_OUTPUTS, "is old, expected new");
  }

  @Test
  void detectsMissingOutput() {
    events.add(new ReuseDownload("r-1", false, 6, 1, List.of()));
    expectViolation(Promise.P5_DURABLE_ARTIFACTS, "has 0 outputs, expected 1");
  }

  @Test
  void detectsCacheThatNeverHits() {
    events.removeLast();
    expectViolation(Promise.PROGRESS, "no ninja outputs cached");
  }

  private void addDownload(boolean isNinja, String value, Decision decision) {
    ComputedOutput output = new ComputedOutput("half.o", 2, value, decision);
    events.add(new ReuseDownload("r-1", isNinja, 6, 1, List.of(output)));
  }

  private Report checkHistory() {
    return HistoryChecker.checkHistory(new History(events, Map.of()), 0, 0, Set.of());
  }

  private void expectViolation(Promise promise, String message) {
    Report report = checkHistory();
    assertThat(report.getViolatedPromises()).containsExactly(promise);
    assertThat(report.toString()).contains(message);
  }
}
