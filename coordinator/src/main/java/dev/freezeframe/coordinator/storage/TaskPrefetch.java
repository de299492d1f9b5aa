package dev.freezeframe.coordinator.storage;

import dev.freezeframe.coordinator.reuse.ArtifactIndex;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.PrefetchRequest;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Divides the saved inputs of one pending task into batches for one worker. Free of I/O, and
 * thread-safe.
 */
final class TaskPrefetch {
  static final int MAX_BATCH_INPUT_COUNT = 2_048;

  /** More than one, because a batch waits for its slowest holder. */
  static final int MAX_CONCURRENT_BATCHES = 4;

  /** Below the number of blobs that a worker caches. */
  private static final int MAX_INPUT_COUNT = 25_000;

  static final long MAX_TOTAL_BYTES = 8L << 30;

  /** {@code indexes} refers to the task's artifact inputs. */
  record Batch(PrefetchRequest request, List<Integer> indexes, long sizeBytes) {}

  private final int task;
  private final WorkerAddress worker;
  private final BitSet handledInputs = new BitSet();
  private final BitSet retriedInputs = new BitSet();
  private long totalBytes;
  private int activeBatchCount;

  TaskPrefetch(int task, WorkerAddress worker) {
    this.task = task;
    this.worker = worker;
  }

  WorkerAddress getWorker() {
    return worker;
  }

  static boolean hasSavedInput(RunView run, int task) {
    return listInputs(run, task).stream().anyMatch(input -> isSaved(run, input));
  }

  /** Returns saved input files that were in no earlier batch. {@link #endBatch} must follow. */
  synchronized Optional<Batch> beginBatch(RunView run, Map<WorkerId, WorkerState> workers) {
    if (activeBatchCount == MAX_CONCURRENT_BATCHES) {
      return Optional.empty();
    }
    List<ArtifactInput> inputs = listInputs(run, task);
    InputHandles handles = new InputHandles(workers);
    PrefetchRequest.Builder request = PrefetchRequest.newBuilder();
    List<Integer> indexes = new ArrayList<>();
    var artifacts = new ArtifactIndex(run);
    long previousBytes = totalBytes;
    for (int index = handledInputs.nextClearBit(0);
        index < inputs.size() && indexes.size() < MAX_BATCH_INPUT_COUNT;
        index = handledInputs.nextClearBit(index + 1)) {
      if (!isSaved(run, inputs.get(index))) {
        continue;
      }
      handledInputs.set(index);
      Optional<InputHandle> found =
          artifacts
              .findArtifact(inputs.get(index))
              .map(input -> handles.createHandle(input).build());
      if (found.isEmpty()) {
        continue;
      }
      InputHandle handle = found.get();
      long sizeBytes = handle.getEntry().getFile().getSizeBytes();
      // The size of a directory's content is not known here.
      if (handle.getEntry().hasFile() && totalBytes + sizeBytes <= MAX_TOTAL_BYTES) {
        request.addInputs(handle);
        indexes.add(index);
        totalBytes += sizeBytes;
      }
    }
    if (indexes.isEmpty()) {
      return Optional.empty();
    }
    activeBatchCount++;
    return Optional.of(
        new Batch(
            request.addAllWorkers(handles.listWorkers()).setEarlierBytes(previousBytes).build(),
            indexes,
            totalBytes - previousBytes));
  }

  /** Each input of a failed batch is retried once, and then left to the attempt. */
  synchronized void endBatch(Batch batch, boolean succeeded) {
    activeBatchCount--;
    if (!succeeded) {
      totalBytes -= batch.sizeBytes();
      for (int index : batch.indexes()) {
        handledInputs.set(index, retriedInputs.get(index));
        retriedInputs.set(index);
      }
    }
  }

  private static List<ArtifactInput> listInputs(RunView run, int task) {
    List<ArtifactInput> inputs = run.graph().getTask(task).getArtifactInputsList();
    return inputs.subList(0, Math.min(inputs.size(), MAX_INPUT_COUNT));
  }

  private static boolean isSaved(RunView run, ArtifactInput input) {
    return run.tasks().get(input.getProducer()).getPhase() == TaskState.Phase.SUCCEEDED;
  }
}
