package dev.freezeframe.coordinator.storage.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PinStatus;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.transport.config.RetentionConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CollectionPlanningTest {
  private static final Duration MAX_AGE = Duration.ofDays(1);
  private static final long HOUR_NANOS = Duration.ofHours(1).toNanos();
  private static final Duration EXPIRED_AGE = GarbagePlanner.UPLOAD_GRACE_PERIOD.plusSeconds(1);

  private final RetentionPlanner retention =
      new RetentionPlanner(new RetentionConfig(MAX_AGE, 2, /* maxMemoryBytes= */ 100, MAX_AGE));

  @Test
  void collectsOnlyDeletedRunsAndAbandonedUploads() {
    RunHeader run =
        createRun("r-1", RunHeader.State.FROZEN, 0).toBuilder()
            .addSourceBundles(
                SavedBundle.newBuilder().setBundle(Bundle.newBuilder().setId("upload-used")))
            .build();
    PinInventory.Builder inventory =
        PinInventory.newBuilder().addPins(PinStatus.newBuilder().setBundleId("upload-recent"));
    Stream.of(
            "r-1.0.1", "r-1.0.1.log", "r-10.0.1", "r-10.0.1.log", "upload-used", "upload-abandoned")
        .forEach(
            id ->
                inventory.addPins(
                    PinStatus.newBuilder().setBundleId(id).setAgeMs(EXPIRED_AGE.toMillis())));

    PinInventory garbage = new GarbagePlanner(List.of(run)).selectGarbage(inventory.build());

    assertThat(garbage.getPinsList())
        .map(PinStatus::getBundleId)
        .containsExactly("r-10.0.1", "r-10.0.1.log", "upload-abandoned");
  }

  @Test
  void keepsTheRunsThatFinishedLastAndEveryUnfinishedRun() {
    List<RunHeader> runs =
        List.of(
            createRun("frozen", RunHeader.State.FROZEN, 0),
            createRun("last", RunHeader.State.FAILED, 3),
            createRun("first", RunHeader.State.SUCCEEDED, 1),
            createRun("second", RunHeader.State.CANCELLED, 2));

    assertThat(retention.selectExpiredRuns(runs, Map.of(), 4, 0)).containsExactly("first");
  }

  @Test
  void deletesByAgeButNotDuringABriefClockJump() {
    List<RunHeader> runs =
        List.of(
            createRun("frozen", RunHeader.State.FROZEN, 0),
            createRun("finished", RunHeader.State.SUCCEEDED, 0));
    long lateMs = 2 * MAX_AGE.toMillis();

    assertThat(retention.selectExpiredRuns(runs, Map.of(), lateMs, 0)).isEmpty();
    assertThat(retention.selectExpiredRuns(runs, Map.of(), 1, Duration.ofMinutes(5).toNanos()))
        .isEmpty();
    assertThat(retention.selectExpiredRuns(runs, Map.of(), lateMs, Duration.ofHours(2).toNanos()))
        .isEmpty();
    assertThat(retention.selectExpiredRuns(runs, Map.of(), lateMs, Duration.ofHours(4).toNanos()))
        .containsExactly("finished");
  }

  @Test
  void deletesBySizeButNeitherTheNewestRunNorOneThatHasJustFinished() {
    List<RunHeader> runs =
        List.of(
            createRun("older", RunHeader.State.SUCCEEDED, 0),
            createRun("newest", RunHeader.State.SUCCEEDED, 1));
    Map<String, Long> largeSizes = Map.of("older", 1L, "newest", 200L);
    long lateMs = Duration.ofHours(1).toMillis();

    assertThat(retention.selectExpiredRuns(runs, largeSizes, 2, 0)).isEmpty();
    assertThat(retention.selectExpiredRuns(runs, largeSizes, lateMs, HOUR_NANOS))
        .containsExactly("older");
    assertThat(
            retention.selectExpiredRuns(
                runs, Map.of("older", 50L, "newest", 50L), lateMs, HOUR_NANOS))
        .isEmpty();
  }

  @Test
  void keepsTheDownloadTimeWhenTheWallClockStepsForward() {
    List<RunHeader> runs =
        List.of(
            createRun("older", RunHeader.State.SUCCEEDED, 0),
            createRun("newest", RunHeader.State.SUCCEEDED, 1));
    Map<String, Long> sizes = Map.of("older", 200L, "newest", 200L);
    long steppedMs = Duration.ofHours(1).toMillis();

    assertThat(retention.selectExpiredRuns(runs, sizes, steppedMs, 0)).isEmpty();
    assertThat(retention.selectExpiredRuns(runs, sizes, steppedMs, Duration.ofMinutes(2).toNanos()))
        .isEmpty();
    assertThat(retention.selectExpiredRuns(runs, sizes, steppedMs, Duration.ofMinutes(3).toNanos()))
        .containsExactly("older");
  }

  @Test
  void restartsTheDownloadTimeOfARunThatFinishesAgainBetweenTwoPasses() {
    RunHeader restarted = createRun("restarted", RunHeader.State.FAILED, 0);
    Map<String, Long> sizes = Map.of("restarted", 200L, "newest", 200L);
    assertThat(retention.selectExpiredRuns(List.of(restarted), sizes, 0, 0)).isEmpty();

    List<RunHeader> runs =
        List.of(
            restarted.toBuilder().setEpoch(2).build(),
            createRun("newest", RunHeader.State.SUCCEEDED, 1));

    assertThat(retention.selectExpiredRuns(runs, sizes, Duration.ofHours(1).toMillis(), HOUR_NANOS))
        .isEmpty();
  }

  @Test
  void keepsTheRunThatFinishedLastWhenTheWallClockStepsBackward() {
    RunHeader first = createRun("first", RunHeader.State.SUCCEEDED, 1000);
    RunHeader second = createRun("second", RunHeader.State.SUCCEEDED, 1001);
    RunHeader last = createRun("last", RunHeader.State.SUCCEEDED, 0);
    assertThat(retention.selectExpiredRuns(List.of(first, second), Map.of(), 1002, 0)).isEmpty();

    assertThat(retention.selectExpiredRuns(List.of(first, second, last), Map.of(), 1, 1))
        .containsExactly("first");
  }

  private static RunHeader createRun(String id, RunHeader.State state, long transitionTimeMs) {
    return RunHeader.newBuilder()
        .setId(id)
        .setState(state)
        .setTransitionTimeMs(transitionTimeMs)
        .build();
  }
}
