package dev.freezeframe.worker.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Location;
import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.RunDirective;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks on virtual time which intervals count toward an attempt's timeout. */
class AttemptTimeoutTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final ManualControlThread thread = new ManualControlThread();

  private final FakePorts ports = new FakePorts();
  private final FakeContext context = new FakeContext(new SlotQueue(1, thread));
  private final List<TaskExecution.Listener> listeners = new ArrayList<>();
  private final Attempt attempt =
      new Attempt(
          Assignment.newBuilder()
              .setAttempt(Identifiers.createAttemptId("run", 0, 1))
              .setTimeoutMs(TIMEOUT.toMillis())
              .build(),
          context,
          thread,
          (_, listener, _) -> {
            listeners.add(listener);
            return new AttemptPorts(ports, ports);
          },
          (_, _, _) -> {});

  @Test
  void timeoutAndGateWaitForAPostponedThaw() {
    startCommand();
    context.mode = RunDirective.Mode.PAUSED;
    advanceTime(attempt, Duration.ZERO);
    ports.postponesThaw = true;
    context.mode = RunDirective.Mode.RUNNING;

    for (int index = 0; index < 5; index++) {
      advanceTime(attempt, TIMEOUT);
    }
    assertThat(ports.killed).as("killed before the thaw").isFalse();
    assertThat(ports.gateOpen).as("gate open before the thaw").isFalse();

    ports.onThawed.run();
    advanceTime(attempt, Duration.ZERO);
    assertThat(ports.gateOpen).as("gate open after the thaw").isTrue();
    advanceTime(attempt, TIMEOUT);
    assertThat(ports.killed).as("killed at the timeout").isTrue();
  }

  @Test
  void timeoutExcludesAStallOfTheWorker() {
    startCommand();

    advanceTime(attempt, Duration.ofSeconds(7));
    assertThat(ports.killed).as("killed at the end of the stall").isFalse();

    advanceTime(attempt, TIMEOUT);
    assertThat(ports.killed).as("killed at the timeout").isTrue();
  }

  @Test
  void timeoutExcludesTheTimeForWhichASenderWasFrozen() {
    startCommand();
    ports.frozenSenderTime = TIMEOUT;

    advanceTime(attempt, TIMEOUT);
    assertThat(ports.killed).as("killed while the sender was frozen").isFalse();

    advanceTime(attempt, TIMEOUT);
    assertThat(ports.killed).as("killed at the timeout").isTrue();
  }

  @Test
  void timeoutExcludesTheWaitForAFetch() {
    startCommand();
    listeners.getFirst().onFetchWaitChanged(true);
    advanceTime(attempt, Duration.ZERO);

    advanceTime(attempt, TIMEOUT);
    assertThat(ports.killed).as("killed during the fetch").isFalse();

    listeners.getFirst().onFetchWaitChanged(false);
    advanceTime(attempt, Duration.ZERO);
    advanceTime(attempt, TIMEOUT);
    assertThat(ports.killed).as("killed at the timeout").isTrue();
  }

  private void startCommand() {
    advanceTime(attempt, Duration.ZERO);
    listeners.getFirst().onCommandStarted();
    advanceTime(attempt, Duration.ZERO);
  }

  @Test
  void timeoutExcludesSandboxSetup() {
    advanceTime(attempt, TIMEOUT.multipliedBy(5));
    assertThat(ports.killed).as("killed during sandbox setup").isFalse();

    listeners.getFirst().onCommandStarted();
    advanceTime(attempt, TIMEOUT.minusMillis(1));
    assertThat(ports.killed).as("killed 1 ms before the timeout").isFalse();

    advanceTime(attempt, Duration.ofMillis(1));
    assertThat(ports.killed).as("killed at the timeout").isTrue();
  }

  @Test
  void beforeBreakpointThatWasSetDuringTheLaunchHoldsTheCommandAndItsTimeout() {
    ports.postponesLaunch = true;
    advanceTime(attempt, Duration.ZERO);
    context.mode = RunDirective.Mode.PAUSED;
    advanceTime(attempt, Duration.ZERO);
    ports.onLaunched.run();
    advanceTime(attempt, Duration.ZERO);
    context.breakpoints.add(
        Breakpoint.newBuilder()
            .setId(1)
            .setGlob("*")
            .setLocation(Location.newBuilder().setKind(Location.Kind.BEFORE))
            .build());

    context.mode = RunDirective.Mode.RUNNING;
    advanceTime(attempt, Duration.ZERO);
    advanceTime(attempt, TIMEOUT);

    assertThat(ports.thawed).as("started at the hit").isFalse();
    assertThat(ports.killed).as("killed at the hit").isFalse();
    assertThat(context.report.getHitsCount()).isEqualTo(1);

    attempt.updateAssignment(Assignment.newBuilder().setReleasedHitOrdinal(1).build());
    advanceTime(attempt, Duration.ZERO);
    assertThat(ports.thawed).as("started after the release").isTrue();
    assertThat(context.report.getHitsCount()).isEqualTo(1);
  }

  private void advanceTime(Attempt attempt, Duration duration) {
    thread.advanceTime(duration);
    attempt.reconcile();
  }
}
