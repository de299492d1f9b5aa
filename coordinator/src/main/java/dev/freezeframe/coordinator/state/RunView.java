package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskState;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * The replicated state of one run at one instant. It is immutable and cheap to take.
 *
 * @param tasks by task index
 * @param history one event for each epoch, in order
 */
public record RunView(
    RunHeader header, TaskGraph graph, List<TaskState> tasks, List<EpochEvent> history) {
  /** The two factors are fitted to measured heaps: see journal/retention.md. */
  private static final long HEAP_BYTES_PER_TASK = 256;

  private static final long HEAP_BYTES_PER_SERIALIZED_BYTE = 5;

  /** Visits every task, so the control thread does not call it. */
  public long estimateHeapBytes() {
    long serializedBytes =
        header.getSerializedSize()
            + graph.getPlanBytes()
            + tasks.stream().mapToLong(TaskState::getSerializedSize).sum()
            + history.stream().mapToLong(EpochEvent::getSerializedSize).sum();
    // A command is one long string, whereas the rest consists of many small objects.
    long commandBytes =
        graph.getPlan().getTasksList().stream().mapToLong(task -> task.getCommand().length()).sum();
    return HEAP_BYTES_PER_TASK * tasks.size()
        + commandBytes
        + HEAP_BYTES_PER_SERIALIZED_BYTE * (serializedBytes - commandBytes);
  }

  /** Returns the run's uploads: those of the header, and then those of appended tasks. */
  public Stream<SavedBundle> listSourceBundles() {
    return Stream.concat(
        header.getSourceBundlesList().stream(),
        graph.listUploadOwners().mapToObj(task -> tasks.get(task).getSources()));
  }

  /** Returns the upload with {@code bundleId}, or that of the plan if {@code bundleId} is empty. */
  public SavedBundle getSourceBundle(String bundleId) {
    OptionalInt owner = graph.findUploadOwner(bundleId);
    return owner.isPresent()
        ? tasks.get(owner.getAsInt()).getSources()
        : header.getSourceBundlesList().stream()
            .filter(saved -> bundleId.isEmpty() || saved.getBundle().getId().equals(bundleId))
            .findFirst()
            .orElseThrow();
  }

  public AttemptId getCurrentAttempt(int task) {
    return Identifiers.createAttemptId(
        header.getId(), task, tasks.get(task).getCurrent().getNumber());
  }

  public EpochEvent getEvent(Epoch epoch) {
    return history.get(Math.toIntExact(epoch.value() - history.getFirst().getEpoch()));
  }

  public Epoch getEpoch() {
    return new Epoch(header.getEpoch());
  }
}
