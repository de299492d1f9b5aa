package dev.freezeframe.coordinator.storage.maintenance;

import static dev.freezeframe.coordinator.applier.ScriptedLog.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.freezeframe.coordinator.applier.ScriptedLog;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Final outputs on workers {@code a} and {@code b} become unreachable at second 0. */
class LossDetectorTest {
  private final ScriptedLog log = new ScriptedLog();

  @ParameterizedTest
  @CsvSource({"1, 10", "25, 25", "600, 60"})
  void waitsAsLongAsTheRerunTakesWithinItsBounds(int durationSeconds, int expectedSeconds) {
    createRun(createTask("link").addOutputs("binary"));
    executeTask(0, durationSeconds, "binary");
    fenceHolders();

    assertThat(findFirstLossSecond(1)).isEqualTo(expectedSeconds);
  }

  @Test
  void countsTheConsumersThatMayRunAgain() {
    createRun(createTask("link").addOutputs("binary"), createTask("test").addDependencies(0));
    executeTask(0, 5, "binary");
    executeTask(1, 30);
    fenceHolders();

    assertThat(findFirstLossSecond(1)).isEqualTo(35);
  }

  @ParameterizedTest
  @CsvSource({"4, 12", "1, 24", "0, 60"})
  void countsTheWaitForSlots(int slotCount, int expectedSeconds) {
    createRun(createTask("first").addOutputs("1"), createTask("second").addOutputs("2"));
    executeTask(0, 12, "1");
    executeTask(1, 12, "2");
    fenceHolders();

    assertThat(findFirstLossSecond(slotCount)).isEqualTo(expectedSeconds);
  }

  @Test
  void waitsTheWholeGracePeriodForHoldersThatAreNotFenced() {
    createRun(createTask("link").addOutputs("binary"));
    executeTask(0, 1, "binary");

    assertThat(findFirstLossSecond(1)).isEqualTo(60);
  }

  /** Adds a task that keeps the run running. */
  private void createRun(TaskPlan.Builder... tasks) {
    log.createRun(ObjectArrays.concat(tasks, createTask("pending")));
  }

  private void executeTask(int task, int durationSeconds, String... outputs) {
    log.executeTask(task, log.createSuccess(outputs).setElapsedMs(durationSeconds * 1000L));
  }

  private void fenceHolders() {
    for (Incarnation holder : log.createSuccess().getSaved().getHoldersList()) {
      log.applyRecord(LogRecord.newBuilder().setWorkerFenced(holder));
    }
  }

  /** Only worker {@code c} is reachable. */
  private int findFirstLossSecond(int slotCount) {
    log.applyRecord(
        LogRecord.newBuilder()
            .setWorkerJoined(
                WorkerDescriptor.newBuilder()
                    .setIncarnation(Incarnation.newBuilder().setWorker("c"))
                    .setAddress(WorkerAddress.newBuilder().setWorker("c").setMachine("c"))
                    .setSlots(slotCount)));
    var cluster =
        new ClusterView(
            log.getCluster().getWorkers(), Set.of(new WorkerId("c")), Set.of(), List.of());
    var planner = new RepairPlanner(cluster, Map.of(), Set.of(), new RepairTransfers(() -> 0), 0);
    List<BundleReference> bundles =
        BundleReference.listBundles(log.getRun().createView(), _ -> true);
    var detector = new LossDetector(Duration.ofSeconds(60));
    return IntStream.range(0, 100)
        .filter(
            second ->
                !detector
                    .selectLosses(bundles, planner, TimeUnit.SECONDS.toNanos(second), 0)
                    .isEmpty())
        .findFirst()
        .orElseThrow();
  }
}
