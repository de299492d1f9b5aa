package dev.freezeframe.coordinator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskPrefetchTest {
  private static final int PRODUCER_COUNT = 10_000;

  private final List<TaskState> tasks =
      new ArrayList<>(Collections.nCopies(PRODUCER_COUNT + 1, TaskState.getDefaultInstance()));
  private final RunView run =
      new RunView(RunHeader.getDefaultInstance(), createGraph(), tasks, List.of());
  private final TaskPrefetch prefetch =
      new TaskPrefetch(PRODUCER_COUNT, WorkerAddress.getDefaultInstance());

  @Test
  void requestsEachInputOnceAfterItIsSaved() {
    assertThat(TaskPrefetch.hasSavedInput(run, PRODUCER_COUNT)).isFalse();
    saveOutput(7, 1);
    assertThat(beginBatch().request().getInputsList())
        .map(input -> input.getEntry().getPath())
        .containsExactly("7.o");
    saveOutput(2, 1);
    saveOutput(9, 1);

    assertThat(beginBatch().indexes()).containsExactly(2, 9);
    assertThat(prefetch.beginBatch(run, Map.of())).isEmpty();
  }

  @Test
  void boundsTheSizeAndNumberOfBatches() {
    IntStream.range(0, PRODUCER_COUNT).forEach(producer -> saveOutput(producer, 1));

    List<TaskPrefetch.Batch> batches =
        Stream.generate(this::beginBatch).limit(TaskPrefetch.MAX_CONCURRENT_BATCHES).toList();

    assertThat(batches)
        .allMatch(batch -> batch.indexes().size() == TaskPrefetch.MAX_BATCH_INPUT_COUNT);
    assertThat(prefetch.beginBatch(run, Map.of())).isEmpty();
    prefetch.endBatch(batches.getFirst(), true);
    assertThat(beginBatch().indexes()).endsWith(PRODUCER_COUNT - 1);
  }

  @Test
  void skipsInputsBeyondTheLimitInBytes() {
    saveOutput(0, TaskPrefetch.MAX_TOTAL_BYTES - 1);
    saveOutput(1, 2);
    saveOutput(2, 1);

    assertThat(beginBatch().indexes()).containsExactly(0, 2);
  }

  @Test
  void reportsTheSizeOfEarlierBatches() {
    saveOutput(0, 5);
    prefetch.endBatch(beginBatch(), true);
    saveOutput(1, 7);

    assertThat(beginBatch().request().getEarlierBytes()).isEqualTo(5);
  }

  @Test
  void retriesAnInputOnce() {
    saveOutput(0, 1);
    prefetch.endBatch(beginBatch(), false);
    saveOutput(1, 1);
    TaskPrefetch.Batch retry = beginBatch();
    prefetch.endBatch(retry, false);

    assertThat(retry.indexes()).containsExactly(0, 1);
    assertThat(beginBatch().indexes()).containsExactly(1);
  }

  private TaskPrefetch.Batch beginBatch() {
    return prefetch.beginBatch(run, Map.of()).orElseThrow();
  }

  private void saveOutput(int producer, long sizeBytes) {
    TaskState.Builder state = TaskState.newBuilder().setPhase(TaskState.Phase.SUCCEEDED);
    state
        .getCurrentBuilder()
        .getResultBuilder()
        .getSavedBuilder()
        .getBundleBuilder()
        .addEntriesBuilder()
        .setPath(producer + ".o")
        .getFileBuilder()
        .setSizeBytes(sizeBytes);
    tasks.set(producer, state.build());
  }

  private static TaskGraph createGraph() {
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();
    TaskPlan.Builder consumer = TaskPlan.newBuilder();
    for (int producer = 0; producer < PRODUCER_COUNT; producer++) {
      plan.addTasks(TaskPlan.getDefaultInstance());
      consumer.addArtifactInputs(
          ArtifactInput.newBuilder().setProducer(producer).setPath(producer + ".o"));
    }
    return new TaskGraph(plan.addTasks(consumer).build());
  }
}
