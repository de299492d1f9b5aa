package dev.freezeframe.coordinator.node;

import dev.freezeframe.coordinator.state.StateSnapshot;
import dev.freezeframe.protocol.ClusterSnapshot;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Serializes a snapshot as length-delimited messages: the cluster's, then each run's. A message
 * without a header holds further tasks of the preceding run, so that no message approaches
 * protobuf's limit of 2 GiB.
 */
final class SnapshotCodec {
  static final int MAX_PART_BYTES = 16 << 20;

  private SnapshotCodec() {}

  static void writeSnapshot(StateSnapshot snapshot, OutputStream output) throws IOException {
    snapshot.cluster().writeDelimitedTo(output);
    for (Supplier<RunSnapshot> run : snapshot.runs()) {
      writeRun(run.get(), output);
    }
  }

  private static void writeRun(RunSnapshot run, OutputStream output) throws IOException {
    RunSnapshot.Builder part = run.toBuilder().clearTasks();
    long partBytes = 0;
    for (TaskState task : run.getTasksList()) {
      if (partBytes > 0 && partBytes + task.getSerializedSize() > MAX_PART_BYTES) {
        part.build().writeDelimitedTo(output);
        part.clear();
        partBytes = 0;
      }
      part.addTasks(task);
      partBytes += task.getSerializedSize();
    }
    part.build().writeDelimitedTo(output);
  }

  static StateSnapshot readSnapshot(InputStream input) throws IOException {
    ClusterSnapshot cluster = ClusterSnapshot.parseDelimitedFrom(input);
    StateSnapshot.checkFormatVersion(cluster.getFormatVersion());
    List<RunSnapshot.Builder> builders = new ArrayList<>();
    RunSnapshot.Builder part = RunSnapshot.newBuilder();
    while (part.mergeDelimitedFrom(input)) {
      if (part.hasHeader()) {
        builders.add(part);
      } else {
        builders.getLast().addAllTasks(part.getTasksList());
      }
      part = RunSnapshot.newBuilder();
    }
    List<Supplier<RunSnapshot>> runs = new ArrayList<>();
    for (RunSnapshot.Builder builder : builders) {
      RunSnapshot run = builder.build();
      runs.add(() -> run);
    }
    return new StateSnapshot(cluster, runs);
  }
}
