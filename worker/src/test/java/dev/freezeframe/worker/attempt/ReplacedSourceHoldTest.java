package dev.freezeframe.worker.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.RunDirective;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReplacedSourceHoldTest {
  private static final Assignment ASSIGNMENT =
      Assignment.newBuilder().setAttempt(Identifiers.createAttemptId("run", 0, 1)).build();
  private static final Assignment SPARED_ASSIGNMENT =
      ASSIGNMENT.toBuilder().addReplacedSources("/project/a.h").build();

  private final ManualControlThread thread = new ManualControlThread();
  private final FakePorts ports = new FakePorts();
  private final FakeContext context = new FakeContext(new SlotQueue(1, thread));

  @Test
  void readerIsKilledAtTheResumeWithoutAThaw() {
    Attempt attempt = createFrozenSparedAttempt();

    ports.onSourceAccess.run();
    ports.onSourcesChecked.run();
    setMode(attempt, RunDirective.Mode.PAUSED);
    assertThat(ports.killed).as("killed in the pause").isFalse();

    setMode(attempt, RunDirective.Mode.RUNNING);
    assertThat(ports.killed).as("killed at the resume").isTrue();
    assertThat(ports.thawed).as("thawed").isFalse();
  }

  @Test
  void thawWaitsForTheCheckAndALaterAccessKills() {
    Attempt attempt = createFrozenSparedAttempt();

    setMode(attempt, RunDirective.Mode.RUNNING);
    assertThat(ports.thawed).as("thawed before the check").isFalse();

    ports.onSourcesChecked.run();
    thread.advanceTime(Duration.ZERO);
    assertThat(ports.thawed).as("thawed after the check").isTrue();
    assertThat(ports.killed).as("killed without an access").isFalse();

    ports.onSourceAccess.run();
    thread.advanceTime(Duration.ZERO);
    assertThat(ports.killed).as("killed after an access").isTrue();
  }

  @Test
  void commandOfANewAttemptStartsOnlyAfterTheCheck() {
    setMode(createAttempt(SPARED_ASSIGNMENT), RunDirective.Mode.RUNNING);
    assertThat(ports.thawed).as("started before the check").isFalse();

    ports.onSourcesChecked.run();
    thread.advanceTime(Duration.ZERO);
    assertThat(ports.thawed).as("started after the check").isTrue();
  }

  private Attempt createFrozenSparedAttempt() {
    Attempt attempt = createAttempt(ASSIGNMENT);
    setMode(attempt, RunDirective.Mode.RUNNING);
    setMode(attempt, RunDirective.Mode.PAUSED);
    ports.thawed = false;
    attempt.updateAssignment(SPARED_ASSIGNMENT);
    return attempt;
  }

  private Attempt createAttempt(Assignment assignment) {
    return new Attempt(
        assignment, context, thread, (_, _, _) -> new AttemptPorts(ports, ports), (_, _, _) -> {});
  }

  private void setMode(Attempt attempt, RunDirective.Mode mode) {
    context.mode = mode;
    attempt.reconcile();
    thread.advanceTime(Duration.ZERO);
  }
}
