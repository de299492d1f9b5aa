package dev.freezeframe.faults.check;

import static dev.freezeframe.faults.check.Promise.PROGRESS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.Event.CoordinatorOutage;
import dev.freezeframe.faults.history.Event.DisturbanceReport;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Event.Outcome;
import dev.freezeframe.faults.history.Event.ProcessLifetime;
import dev.freezeframe.faults.history.Event.Submission;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.TaskSpec;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The task {@code other} is silent for 2.3 s around the freeze, and then runs again. */
class DisturbedAttemptsTest extends SampleHistoryFixture {
  private static final String CAUSE =
      ", and its clocks ran on, because one of its threads did not stop";
  private static final String TRUE_REASON = "stopped for 2.200 s" + CAUSE;
  private static final String DELAY_REASON =
      "delayed for 2.400 s by a held call, and its clocks ran on";

  @BeforeEach
  void rerunTask() {
    history.rerunUnrelatedTask();
    beginPause(200);
    history.appendLine("other.1.41", "HEARTBEAT -.0.0 3 40 2500 4700");
    history.appendLine("other.1.41", "END -.0.0 1 1 4700 4700");
  }

  @Test
  void acceptsRerunAfterTheLongStopThatTheStatusNames() throws IOException {
    putReport(1, TRUE_REASON);
    expectNoViolation();
  }

  @Test
  void detectsRerunThatNoStatusExplains() throws IOException {
    expectViolation(PROGRESS, "1 reruns of other");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "stopped for 2.200 s, and task (PID 7) may read a clock",
        "stopped for 1.900 s" + CAUSE,
        "stopped for 2.500 s" + CAUSE,
        "stopped 2 times for 2.200 s in total, and task (PID 7) may have set an alarm",
        "stopped 2 times for 2.500 s in total" + CAUSE,
        "delayed for 2.500 s by a held call, and its clocks ran on",
        "failed after it was " + TRUE_REASON
      })
  void detectsReasonThatNamesNoRealLongStop(String reason) throws IOException {
    putReport(1, reason);
    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void detectsMoreReportsThanStoppedAttempts() throws IOException {
    putReport(2, TRUE_REASON);
    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void detectsRerunAfterShortStop() throws IOException {
    history.replaceText("other.1.41", "1 2 100 200", "1 2 100 900");
    putReport(1, TRUE_REASON);
    expectViolation(PROGRESS, "1 reruns of other");
  }

  @Test
  void detectsRerunAfterSilenceWithoutPauseOrOutage() throws IOException {
    history.events.remove("frozen");
    putReport(1, TRUE_REASON);
    expectViolation(PROGRESS, "1 reruns of other");
  }

  @Test
  void detectsStopThatOutlastsThePause() throws IOException {
    beginPause(900);
    putReport(1, TRUE_REASON);
    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void detectsStopDuringOutageOfAnotherMachine() throws IOException {
    beginPause(900);
    history.events.put("outage", new Outage("machine-2", new Interval(200, 2500)));
    putReport(1, TRUE_REASON);
    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void acceptsStopThatCoordinatorOutageAndPauseCoverTogether() throws IOException {
    beginPause(900);
    history.events.put("outage", new CoordinatorOutage(new Interval(200, 1000)));
    putReport(1, TRUE_REASON);
    expectNoViolation();
  }

  @Test
  void detectsRerunOfAttemptThatHadEndedBeforeThePause() throws IOException {
    history.records.put("other.1.41", "HEARTBEAT -.0.0 1 2 100 200\nEND -.0.0 1 1 200 200\n");
    beginPause(900);
    history.events.put("outage", new CoordinatorOutage(new Interval(2000, 4000)));
    putReport(1, TRUE_REASON);
    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void acceptsDisturbedAttemptWhoseSuccessorWasLostInAnOutage() throws IOException {
    history.records.put("other.3.43", "HEARTBEAT -.0.0 1 2 7500 7600\n");
    history.putCompletion("link.1.31", "other.3.43");
    history.events.put("outage", new Outage("machine-1", new Interval(4950, 7400)));
    putReport(1, TRUE_REASON);
    expectNoViolation();
  }

  @Test
  void acceptsStopBeforeTheFirstHeartbeat() throws IOException {
    putLateFirstHeartbeat(200, 4000);

    expectNoViolation();
  }

  @ParameterizedTest
  @ValueSource(longs = {900, 2300})
  void detectsStopThatIsLongerThanTheProcessHadExisted(long processStartMs) throws IOException {
    putLateFirstHeartbeat(processStartMs, 2400);

    expectViolation(PROGRESS, "no long stop explains");
  }

  @ParameterizedTest
  @CsvSource({"200, true", "3900, false"})
  void takesAnUnrecordedStartFromTheMonitoredLifetime(long startMs, boolean isExplained)
      throws IOException {
    history.records.put("other.1.41", "HEARTBEAT -.0.0 1 1 4000 4000\n");
    putReport(1, TRUE_REASON);
    putLifetime(startMs, 4100);

    if (isExplained) {
      expectNoViolation();
    } else {
      expectViolation(PROGRESS, "no long stop explains");
    }
  }

  @Test
  void detectsStopBeforeTheFirstHeartbeatThatOutlastsThePause() throws IOException {
    beginPause(900);
    putLateFirstHeartbeat(200, 4000);

    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void acceptsAttemptThatWasKilledBeforeItsFirstHeartbeat() throws IOException {
    history.records.remove("other.1.41");
    putReport(1, TRUE_REASON);

    expectNoViolation();
  }

  @Test
  void detectsAttemptWithoutRecordOrPause() throws IOException {
    history.records.remove("other.1.41");
    history.events.remove("frozen");
    putReport(1, TRUE_REASON);

    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void acceptsStallThatAnOutageCoversWithoutSilence() throws IOException {
    putStall(new Interval(2300, 4300));

    expectNoViolation();
  }

  @ParameterizedTest
  @CsvSource({"3000, 3100", "-3000, 2300", "4600, 9000"})
  void detectsStallThatOutagesDoNotCoverDuringTheAttempt(long startMs, long endMs)
      throws IOException {
    putStall(new Interval(startMs, endMs));

    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void detectsStallThatOnlyAPartitionCovers() throws IOException {
    Interval time = new Interval(2300, 4300);
    putStall(time);
    history.events.put("outage", new Outage("machine-1", time, /* isPartition= */ true));

    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void acceptsStallAndStopThatAddUp() throws IOException {
    putStall(new Interval(3000, 4200));
    putHeartbeats(100, 900, 2100, 4700);

    expectNoViolation();
  }

  @Test
  void detectsDelayedAttemptIfEveryReasonNamesAStop() throws IOException {
    putDelayedSecondAttempt();
    history.events.put("first", new DisturbanceReport(SampleHistory.RUN, "other", 1, TRUE_REASON));

    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void acceptsDelayedAttemptIfAReasonIsUnknown() throws IOException {
    putDelayedSecondAttempt();

    expectNoViolation();
  }

  @Test
  void acceptsCallHeldDuringOutageOfSenderMachine() throws IOException {
    putOutageOfSinkMachine();
    putTask("sink", List.of(), List.of("other"));

    assertThat(history.checkHistory(directory).getViolatedPromises()).doesNotContain(PROGRESS);
  }

  @Test
  void detectsCallHeldDuringOutageOfMachineWithoutSender() throws IOException {
    putOutageOfSinkMachine();

    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void detectsStopWithoutRecordBeforeTheProducerStarted() throws IOException {
    history.records.remove("other.1.41");
    putTask("other", List.of("link"), List.of());
    putReport(1, TRUE_REASON);

    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void acceptsStopWithoutRecordAfterTheProducerFirstStarted() throws IOException {
    history.records.remove("other.1.41");
    putTask("other", List.of("source"), List.of());
    putReport(1, TRUE_REASON);

    assertThat(history.checkHistory(directory).getViolatedPromises()).doesNotContain(PROGRESS);
  }

  /** A blocked send or a large output suppresses heartbeats before the stop begins. */
  @Test
  void acceptsKilledAttemptThatWasSilentBeforeItsStop() throws IOException {
    history.records.put("other.1.41", "HEARTBEAT -.0.0 1 2 100 200\n");
    beginPause(900);
    history.events.put("outage", new CoordinatorOutage(new Interval(2000, 4000)));
    putReport(1, TRUE_REASON);

    expectNoViolation();
  }

  @Test
  void detectsStopAfterTheAttemptWasKilled() throws IOException {
    history.records.put("other.1.41", "HEARTBEAT -.0.0 1 2 100 200\n");
    putReport(1, TRUE_REASON);
    putLifetime(50, 400);
    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void acceptsStopAtWhoseEndTheAttemptWasKilled() throws IOException {
    history.records.put("other.1.41", "HEARTBEAT -.0.0 1 2 100 200\n");
    putReport(1, TRUE_REASON);
    putLifetime(50, 2500);
    expectNoViolation();
  }

  @Test
  void detectsStallAfterTheAttemptHadEnded() throws IOException {
    putStall(new Interval(2600, 4700));
    putHeartbeats(2200, 2500);
    putLifetime(2150, 2550);
    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void detectsStopOfACommandThatHadNotStarted() throws IOException {
    putLateFirstHeartbeat(200, 4000);
    putLifetime(2400, 4750);
    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void detectsStopWithoutRecordOfACommandThatHadNotStarted() throws IOException {
    history.records.remove("other.1.41");
    putReport(1, TRUE_REASON);
    putLifetime(2400, 2500);
    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void acceptsTwoStopsThatEachOutlastTheirCause() throws IOException {
    putThreeShortOutages("stopped 2 times for 2.200 s in total");

    expectNoViolation();
  }

  @Test
  void detectsTotalThatNeedsTheToleranceOfAThirdSilence() throws IOException {
    putThreeShortOutages("stopped 2 times for 3.300 s in total");

    expectViolation(PROGRESS, "no long stop explains");
  }

  /** Outages of 700 ms begin three silences of 1200 ms. */
  private void putThreeShortOutages(String delay) {
    history.records.put("other.2.42", "HEARTBEAT -.0.0 1 2 7500 7600\n");
    putHeartbeats(2200, 2300, 3500, 3600, 4800, 4900, 6100, 6800);
    for (long startMs : List.of(2300L, 3600L, 4900L)) {
      history.events.put(
          "outage " + startMs, new CoordinatorOutage(new Interval(startMs, startMs + 700)));
    }
    putReport(1, delay + CAUSE);
  }

  private void putLifetime(long startMs, long endMs) {
    history.events.put(
        "lifetime",
        new ProcessLifetime(
            SampleHistory.RUN, new Attempt("other", 1), new Interval(startMs, endMs)));
  }

  private void putStall(Interval outage) {
    beginPause(900);
    putHeartbeats(2200, 4700);
    history.events.put("outage", new Outage("machine-1", outage));
    putReport(1, DELAY_REASON);
  }

  /** The second attempt has no silence, and its machine has an outage of 2200 ms. */
  private void putDelayedSecondAttempt() {
    history.records.put("other.2.42", "HEARTBEAT -.0.0 1 40 4800 7400\n");
    history.records.put("other.3.43", "HEARTBEAT -.0.0 1 2 7500 7600\n");
    history.putCompletion("link.1.31", "other.3.43");
    history.events.put("outage", new Outage("machine-1", new Interval(5000, 7200)));
    putReport(2, TRUE_REASON);
  }

  private void putOutageOfSinkMachine() {
    beginPause(900);
    history.events.put("outage", new Outage("machine-2", new Interval(200, 2500)));
    putReport(1, DELAY_REASON);
  }

  /** {@code timesMs} holds the start and the end of each heartbeat line of the first attempt. */
  private void putHeartbeats(long... timesMs) {
    history.records.remove("other.1.41");
    for (int index = 0; index < timesMs.length; index += 2) {
      history.appendLine(
          "other.1.41",
          "HEARTBEAT -.0.0 %d %d %d %d"
              .formatted(index + 1, index + 2, timesMs[index], timesMs[index + 1]));
    }
    long endMs = timesMs[timesMs.length - 1];
    history.appendLine("other.1.41", "END -.0.0 1 1 %d %d".formatted(endMs, endMs));
  }

  private void putTask(String name, List<String> producers, List<String> receivers) {
    Submission old = (Submission) requireNonNull(history.events.get("submission"));
    TaskSpec replacement =
        new TaskSpec(name, producers, receivers, 8, 1, true, history.outputBytes);
    List<TaskSpec> tasks =
        old.tasks().stream().map(task -> task.name().equals(name) ? replacement : task).toList();
    history.events.put(
        "submission", new Submission(old.run(), old.time(), old.tickMs(), old.kind(), tasks));
  }

  private void putLateFirstHeartbeat(long processStartMs, long heartbeatMs) {
    history.records.put(
        "other.1.41",
        "HEARTBEAT -.0.0 1 40 %d 4700\nPROCESS_START -.0.0 1 1 %d %d\nEND -.0.0 1 1 4700 4700\n"
            .formatted(heartbeatMs, processStartMs, processStartMs));
    putReport(1, TRUE_REASON);
  }

  private void beginPause(long startMs) {
    history.putCommand("pause", startMs, CommandKind.PAUSE, 0, Outcome.ACKNOWLEDGED, 1);
  }

  private void putReport(int count, String reason) {
    history.events.put(
        "disturbance", new DisturbanceReport(SampleHistory.RUN, "other", count, reason));
  }
}
