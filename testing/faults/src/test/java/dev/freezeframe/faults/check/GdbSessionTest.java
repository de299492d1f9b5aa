package dev.freezeframe.faults.check;

import static dev.freezeframe.faults.check.Promise.PROGRESS;

import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.DisturbanceReport;
import dev.freezeframe.faults.history.Event.GdbSession;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The task {@code other} runs again, and a status gives gdb as the reason. */
class GdbSessionTest extends SampleHistoryFixture {
  @BeforeEach
  void rerunTask() {
    history.rerunUnrelatedTask();
    history.events.put(
        "report", new DisturbanceReport(SampleHistory.RUN, "other", 1, "gdb was killed"));
  }

  @Test
  void acceptsRerunAfterInterruptedSession() throws IOException {
    putSession("other", /* wasInterrupted= */ true);
    expectNoViolation();
  }

  @Test
  void detectsRerunAfterCompletedSession() throws IOException {
    putSession("other", /* wasInterrupted= */ false);
    expectViolation(PROGRESS, "1 reruns of other");
  }

  @Test
  void detectsRerunAfterInterruptedSessionOfAnotherTask() throws IOException {
    putSession("sink", /* wasInterrupted= */ true);
    expectViolation(PROGRESS, "1 reruns of other");
  }

  @Test
  void detectsRerunThatNoStatusAttributesToTheSession() throws IOException {
    putSession("other", /* wasInterrupted= */ true);
    history.events.remove("report");
    expectViolation(PROGRESS, "1 reruns of other");
  }

  @Test
  void acceptsRerunAfterExecUnderGdb() throws IOException {
    putExecReport();
    history.records.remove("other.1.41");
    expectNoViolation();
  }

  @Test
  void detectsReportOfAnExecAfterTheProgramHadStarted() throws IOException {
    putExecReport();
    expectViolation(PROGRESS, "no long stop explains");
  }

  @Test
  void acceptsInterruptedCallAfterInterruptedSession() throws IOException {
    putInterruptedCall();
    putSession("other", /* wasInterrupted= */ true);
    expectNoViolation();
  }

  @Test
  void detectsInterruptedCallAfterCompletedSession() throws IOException {
    putInterruptedCall();
    putSession("other", /* wasInterrupted= */ false);
    expectViolation(PROGRESS, "no long stop explains");
  }

  private void putInterruptedCall() {
    String reason = "stopped for 0.502 s, and task (PID 7) was in read, which a stop interrupts";
    history.events.put("report", new DisturbanceReport(SampleHistory.RUN, "other", 1, reason));
  }

  private void putExecReport() {
    putSession("other", /* wasInterrupted= */ false);
    String reason = "stopped for 0.000 s, and the clocks of sh cannot be stopped: it has a tracer";
    history.events.put("report", new DisturbanceReport(SampleHistory.RUN, "other", 1, reason));
  }

  private void putSession(String task, boolean wasInterrupted) {
    history.events.put(
        "gdb",
        new GdbSession(
            SampleHistory.RUN,
            new Attempt(task, 1),
            SampleHistory.createInterval(1000),
            1,
            wasInterrupted));
  }
}
