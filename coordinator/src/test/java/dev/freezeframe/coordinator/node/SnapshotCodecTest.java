package dev.freezeframe.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.coordinator.state.StateSnapshot;
import dev.freezeframe.protocol.ClusterSnapshot;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SnapshotCodecTest {
  private static final int VARIABLE_BYTES = SnapshotCodec.MAX_PART_BYTES / 16;

  @Test
  void largeRunIsWrittenInBoundedMessagesAndReadWhole() throws IOException {
    RunSnapshot largeRun = createRun("r-1", 40);
    RunSnapshot smallRun = createRun("r-2", 1);
    ClusterSnapshot cluster =
        ClusterSnapshot.newBuilder().setFormatVersion(StateSnapshot.FORMAT_VERSION).build();
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    SnapshotCodec.writeSnapshot(
        new StateSnapshot(cluster, List.of(() -> largeRun, () -> smallRun)), output);

    byte[] content = output.toByteArray();
    assertThat(listMessageSizes(content))
        .hasSize(10)
        .allMatch(size -> size < SnapshotCodec.MAX_PART_BYTES);
    StateSnapshot restored = SnapshotCodec.readSnapshot(new ByteArrayInputStream(content));
    assertThat(restored.runs().stream().map(Supplier::get).toList())
        .withFailMessage("the restored runs differ")
        .isEqualTo(List.of(largeRun, smallRun));
  }

  @Test
  void truncatedSnapshotIsRefused() throws IOException {
    ClusterSnapshot cluster =
        ClusterSnapshot.newBuilder().setFormatVersion(StateSnapshot.FORMAT_VERSION).build();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    SnapshotCodec.writeSnapshot(
        new StateSnapshot(cluster, List.of(() -> createRun("r-1", 1))), output);
    InputStream truncated = new ByteArrayInputStream(output.toByteArray(), 0, output.size() - 1);

    assertThatThrownBy(() -> SnapshotCodec.readSnapshot(truncated))
        .hasMessageContaining("ends within");
  }

  private static RunSnapshot createRun(String id, int taskCount) {
    RunSnapshot.Builder run = RunSnapshot.newBuilder().setHeader(RunHeader.newBuilder().setId(id));
    for (int index = 0; index < taskCount; index++) {
      TaskState.Builder task = TaskState.newBuilder();
      task.addEarlierBuilder()
          .getResultBuilder()
          .getEndpointBuilder()
          .putVariables("symbols" + index, "x".repeat(VARIABLE_BYTES));
      run.addTasks(task);
      run.getPlanBuilder().addTasksBuilder().setCommand(index + "x".repeat(VARIABLE_BYTES));
    }
    return run.build();
  }

  private static List<Integer> listMessageSizes(byte[] content) throws IOException {
    InputStream input = new ByteArrayInputStream(content);
    var _ = ClusterSnapshot.parseDelimitedFrom(input);
    List<Integer> sizes = new ArrayList<>();
    while (input.available() > 0) {
      sizes.add(RunSnapshot.parseDelimitedFrom(input).getSerializedSize());
    }
    return sizes;
  }
}
