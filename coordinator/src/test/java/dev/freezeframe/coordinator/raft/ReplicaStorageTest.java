package dev.freezeframe.coordinator.raft;

import static dev.freezeframe.coordinator.raft.ReplicaGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.transport.config.ClusterConfig;
import dev.freezeframe.transport.config.ClusterTimeouts;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.io.File;
import java.io.FilenameFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReplicaStorageTest {
  @TempDir Path directory;

  @Test
  void refusesSecondInitialization() throws IOException {
    RaftReplica.initializeStorage(createOptions("one"));
    assertThatThrownBy(() -> RaftReplica.initializeStorage(createOptions("one")))
        .hasMessageContaining("already initialized");
  }

  @Test
  void refusesDirectoryOfAnotherCluster() throws IOException {
    RaftReplica.initializeStorage(createOptions("one"));
    assertThatThrownBy(() -> new ReplicaStorage(createOptions("two"), _ -> {}))
        .hasMessageContaining("cluster_id one");
  }

  @Test
  void refusesUnknownFormatVersion() throws IOException {
    Files.writeString(directory.resolve("replica.properties"), "format_version=2\n");
    assertThatThrownBy(() -> new ReplicaStorage(createOptions("one"), _ -> {}))
        .hasMessageContaining("format_version 2");
  }

  @Test
  void refusesCorruptSnapshot() throws IOException {
    try (var group = ReplicaGroup.startInitialized(directory, 1)) {
      ReplicaGroup.Member member = group.awaitLeader();
      File snapshots = member.getOptions().directory().resolve("snapshots").toFile();
      FilenameFilter isComplete = (_, name) -> name.startsWith("snapshot_");
      group.commitEntries(600);
      waitUntil(() -> snapshots.listFiles(isComplete).length > 0);
      member.crash();
      Files.writeString(snapshots.listFiles(isComplete)[0].toPath().resolve("state"), "corrupt");

      member.start();
      waitUntil(
          () ->
              member.state.failures.stream()
                  .anyMatch(failure -> failure.getMessage().contains("cannot start Raft")));
      assertThat(member.state.failures.peek()).hasMessageContaining("does not match its checksum");
      assertThat(member.state.getEntries()).isEmpty();
      member.state = new RecordingStateMachine();
    }
  }

  private ReplicaOptions createOptions(String clusterId) {
    var endpoint = new CoordinatorEndpoint("a", "localhost", 1, 2);
    return new ReplicaOptions(
        "a", new ClusterConfig(clusterId, List.of(endpoint), ClusterTimeouts.DEFAULT), directory);
  }
}
