package dev.freezeframe.coordinator.storage.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.control.SubmissionRefusals;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PinStatus;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.transport.config.RetentionConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CollectionPlanningTest {
  private static final Duration MAX_AGE = Duration.ofDays(1);
  private static final long HOUR_NANOS = Duration.ofHours(1).toNanos();
  private static final Duration UPLOAD_GRACE_PERIOD = Duration.ofMinutes(10);
  private static final Duration EXPIRED_AGE = UPLOAD_GRACE_PERIOD.plusSeconds(1);
  private static final long TARGET_BYTES = 100;
  private static final long MAX_BYTES = 300;

  private RetentionPlanner retention = createPlanner(2);
  private final List<RunHeader> userRuns = new ArrayList<>();
  private final Map<String, Long> userRunSizes = new HashMap<>();
  private final Set<String> heldRuns = new HashSet<>();
  private boolean isMeasured = true;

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

    PinInventory garbage =
        new GarbagePlanner(List.of(run), UPLOAD_GRACE_PERIOD).selectGarbage(inventory.build());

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

    assertThat(selectExpiredRuns(runs, Map.of(), 4, 0)).containsExactly("first");
  }

  @Test
  void deletesByAgeButNotDuringABriefClockJump() {
    List<RunHeader> runs =
        List.of(
            createRun("frozen", RunHeader.State.FROZEN, 0),
            createRun("finished", RunHeader.State.SUCCEEDED, 0));
    long lateMs = 2 * MAX_AGE.toMillis();

    assertThat(selectExpiredRuns(runs, Map.of(), lateMs, 0)).isEmpty();
    assertThat(selectExpiredRuns(runs, Map.of(), 1, Duration.ofMinutes(5).toNanos())).isEmpty();
    assertThat(selectExpiredRuns(runs, Map.of(), lateMs, Duration.ofHours(2).toNanos())).isEmpty();
    assertThat(selectExpiredRuns(runs, Map.of(), lateMs, Duration.ofHours(4).toNanos()))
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

    assertThat(selectExpiredRuns(runs, largeSizes, 2, 0)).isEmpty();
    assertThat(selectExpiredRuns(runs, largeSizes, lateMs, HOUR_NANOS)).containsExactly("older");
    assertThat(selectExpiredRuns(runs, Map.of("older", 50L, "newest", 50L), lateMs, HOUR_NANOS))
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

    assertThat(selectExpiredRuns(runs, sizes, steppedMs, 0)).isEmpty();
    assertThat(selectExpiredRuns(runs, sizes, steppedMs, Duration.ofMinutes(2).toNanos()))
        .isEmpty();
    assertThat(selectExpiredRuns(runs, sizes, steppedMs, Duration.ofMinutes(3).toNanos()))
        .containsExactly("older");
  }

  @Test
  void restartsTheDownloadTimeOfARunThatFinishesAgainBetweenTwoPasses() {
    RunHeader restarted = createRun("restarted", RunHeader.State.FAILED, 0);
    Map<String, Long> sizes = Map.of("restarted", 200L, "newest", 200L);
    assertThat(selectExpiredRuns(List.of(restarted), sizes, 0, 0)).isEmpty();

    List<RunHeader> runs =
        List.of(
            restarted.toBuilder().setEpoch(2).build(),
            createRun("newest", RunHeader.State.SUCCEEDED, 1));

    assertThat(selectExpiredRuns(runs, sizes, Duration.ofHours(1).toMillis(), HOUR_NANOS))
        .isEmpty();
  }

  @Test
  void keepsTheRunThatFinishedLastWhenTheWallClockStepsBackward() {
    RunHeader first = createRun("first", RunHeader.State.SUCCEEDED, 1000);
    RunHeader second = createRun("second", RunHeader.State.SUCCEEDED, 1001);
    RunHeader last = createRun("last", RunHeader.State.SUCCEEDED, 0);
    assertThat(selectExpiredRuns(List.of(first, second), Map.of(), 1002, 0)).isEmpty();

    assertThat(selectExpiredRuns(List.of(first, second, last), Map.of(), 1, 1))
        .containsExactly("first");
  }

  @Test
  void countsTheRunsOfEachUserSeparatelyAndKeepsHeldSandboxes() {
    addRuns("alice", 1, 0);
    addRuns("bob", 4, 0);
    heldRuns.add("bob-1");

    assertThat(planAfterDownloadTime().expiredRuns())
        .map(RunHeader::getId)
        .containsExactly("bob-2");
  }

  @Test
  void heldRunDoesNotCountTowardTheRunCount() {
    addRuns("alice", 3, 0);
    heldRuns.add("alice-2");

    assertThat(planAfterDownloadTime().expiredRuns()).isEmpty();
  }

  @Test
  void newLeaderDeletesNothingUntilTheUserSubmitsAndAdmitsThatSubmission() {
    retention = createNewLeaderPlanner(3);
    addRuns("alice", 4, 80);

    RetentionPlanner.Plan plan = planAfterDownloadTime();

    assertThat(plan.expiredRuns()).isEmpty();
    assertThat(plan.refusals().findReason("alice")).isEmpty();
    assertThat(plan.refusals().findReason("bob").orElseThrow()).contains("all users take 320");

    userRuns.add(createRunningRun("next", "alice"));

    assertThat(selectExpiredRunsAtHour(2)).containsExactly("alice-0", "alice-1", "alice-2");
  }

  @Test
  void laterGrowthOfTheMeasuredSizesDeletesNothing() {
    addRuns("alice", 2, 50);
    assertThat(selectExpiredRunsAtHour(0)).isEmpty();

    userRunSizes.put("alice-0", 75L);

    assertThat(selectExpiredRunsAtHour(1)).isEmpty();
  }

  @Test
  void earlierRunOfAnotherUserThatFinishesLaterDeletesNothing() {
    retention = createPlanner(Integer.MAX_VALUE);
    userRuns.add(createRunningRun("nightly", "bob"));
    addRuns("alice", 3, 30);
    isMeasured = false;
    assertThat(selectExpiredRunsAtHour(0)).isEmpty();

    userRuns.set(0, userRuns.getFirst().toBuilder().setState(RunHeader.State.SUCCEEDED).build());
    userRunSizes.put("nightly", 30L);
    isMeasured = true;

    assertThat(selectExpiredRunsAtHour(1)).isEmpty();
  }

  @Test
  void incompleteMeasurementDefersTheDeletion() {
    addRuns("alice", 2, 80);
    isMeasured = false;
    assertThat(planAfterDownloadTime().expiredRuns()).isEmpty();

    isMeasured = true;

    assertThat(selectExpiredRunsAtHour(2)).containsExactly("alice-0");
  }

  @Test
  void laterRunsOfAnotherUserDeleteNothingEvenBeyondAnEqualShare() {
    retention = createPlanner(Integer.MAX_VALUE);
    addRuns("alice", 3, 30);
    addRuns("bob", 20, 10);

    RetentionPlanner.Plan plan = planAfterDownloadTime();

    assertThat(plan.expiredRuns()).hasSize(15).allMatch(run -> run.getSubmittedBy().equals("bob"));
    assertThat(plan.refusals()).isEqualTo(SubmissionRefusals.NONE);
  }

  @Test
  void earlierRunsOfAnotherUserLeaveAnEqualShare() {
    retention = createPlanner(Integer.MAX_VALUE);
    addRuns("bob", 10, 10);
    addRuns("alice", 6, 10);

    assertThat(planAfterDownloadTime().expiredRuns())
        .map(RunHeader::getId)
        .containsExactly("alice-10");
  }

  @Test
  void refusesOnlyTheUserWhoseRecentRunsExceedTheTarget() {
    retention = createPlanner(Integer.MAX_VALUE);
    addRuns("alice", 2, 10);
    addRuns("bob", 12, 10);

    RetentionPlanner.Plan plan = planRetention(userRuns, userRunSizes, 0, 0);

    assertThat(plan.expiredRuns()).isEmpty();
    assertThat(plan.refusals().findReason("alice")).isEmpty();
    assertThat(plan.refusals().findReason("bob").orElseThrow())
        .startsWith(
            "the finished runs of user bob take 120 bytes of memory, which exceeds the limit of 100");
  }

  @Test
  void refusesEverybodyInsteadOfDeletingHeldSandboxesAndNewestRuns() {
    addRuns("alice", 2, 100);
    addRuns("bob", 1, 101);
    heldRuns.add("alice-0");

    RetentionPlanner.Plan plan = planAfterDownloadTime();

    assertThat(plan.expiredRuns()).isEmpty();
    assertThat(plan.refusals().findReason("carol").orElseThrow())
        .contains("all users take 301 bytes");
  }

  @Test
  void fourHundredUsersStayWithinTheMaximumWithoutARefusal() {
    retention = createPlanner(Integer.MAX_VALUE);
    Random random = new Random(1);
    Map<String, Long> sizes = new HashMap<>();
    for (int hour = 0; hour < 40; hour++) {
      var budget =
          new RetentionBudget(
              "memory", 100_000, 200_000, sizes, sizes, OptionalLong.of(hour * HOUR_NANOS));
      for (int index = 0; index < 400; index++) {
        String id = hour + "-" + index;
        sizes.put(id, random.nextInt(100) == 0 ? 1000 : random.nextLong(1, 40));
        userRuns.add(
            createRun(id, RunHeader.State.SUCCEEDED, 0).toBuilder()
                .setSubmittedBy("user-" + random.nextInt(400))
                .build());
      }

      RetentionPlanner.Plan plan =
          retention.planRetention(userRuns, Set.of(), List.of(budget), 0, hour * HOUR_NANOS);

      assertThat(plan.refusals()).isEqualTo(SubmissionRefusals.NONE);
      userRuns.removeAll(new HashSet<>(plan.expiredRuns()));
    }
    assertThat(userRuns.stream().mapToLong(run -> sizes.getOrDefault(run.getId(), 0L)).sum())
        .isBetween(90_000L, 150_000L);
  }

  /** The ID of each run is its user's name and its index among all runs. */
  private void addRuns(String user, int runCount, long sizeBytes) {
    for (int count = 0; count < runCount; count++) {
      String id = user + "-" + userRuns.size();
      userRunSizes.put(id, sizeBytes);
      userRuns.add(
          createRun(id, RunHeader.State.FAILED, userRuns.size()).toBuilder()
              .setSubmittedBy(user)
              .build());
    }
  }

  private RetentionPlanner.Plan planAfterDownloadTime() {
    planRetention(userRuns, userRunSizes, 0, 0);
    return planRetention(userRuns, userRunSizes, 0, HOUR_NANOS);
  }

  private List<String> selectExpiredRuns(
      List<RunHeader> runs, Map<String, Long> sizes, long wallTimeMs, long nowNanos) {
    return planRetention(runs, sizes, wallTimeMs, nowNanos).expiredRuns().stream()
        .map(RunHeader::getId)
        .toList();
  }

  private RetentionPlanner.Plan planRetention(
      List<RunHeader> runs, Map<String, Long> sizes, long wallTimeMs, long nowNanos) {
    var budget =
        new RetentionBudget(
            "memory",
            TARGET_BYTES,
            MAX_BYTES,
            sizes,
            sizes,
            isMeasured ? OptionalLong.of(nowNanos) : OptionalLong.empty());
    return retention.planRetention(runs, heldRuns, List.of(budget), wallTimeMs, nowNanos);
  }

  /** Returns the planner of a leader that was elected before the first run was submitted. */
  private static RetentionPlanner createPlanner(int maxRunCount) {
    RetentionPlanner planner = createNewLeaderPlanner(maxRunCount);
    planner.planRetention(List.of(), Set.of(), List.of(), 0, 0);
    return planner;
  }

  private static RetentionPlanner createNewLeaderPlanner(int maxRunCount) {
    return new RetentionPlanner(new RetentionConfig(MAX_AGE, maxRunCount, TARGET_BYTES, MAX_AGE));
  }

  private List<String> selectExpiredRunsAtHour(int hour) {
    return selectExpiredRuns(userRuns, userRunSizes, 0, hour * HOUR_NANOS);
  }

  private static RunHeader createRunningRun(String id, String user) {
    return createRun(id, RunHeader.State.RUNNING, 0).toBuilder().setSubmittedBy(user).build();
  }

  private static RunHeader createRun(String id, RunHeader.State state, long transitionTimeMs) {
    return RunHeader.newBuilder()
        .setId(id)
        .setState(state)
        .setTransitionTimeMs(transitionTimeMs)
        .build();
  }
}
