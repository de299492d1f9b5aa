package dev.freezeframe.worker.freezer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses regular files, since many machines have the controller only in cgroup v1. */
class MemoryControllerTest {
  @TempDir Path cgroup;

  @Test
  void leavesTheDelegatedCgroupBeforeEnablingTheController() throws IOException {
    String ownPid = Long.toString(ProcessHandle.current().pid());
    Files.writeString(cgroup.resolve("cgroup.controllers"), "cpu memory pids\n");
    Files.writeString(cgroup.resolve("cgroup.procs"), ownPid + "\n");

    assertThat(MemoryController.tryEnableInDelegated(cgroup)).isTrue();

    assertThat(cgroup.resolve("worker/cgroup.procs")).hasContent(ownPid);
    assertThat(cgroup.resolve("cgroup.subtree_control")).hasContent("+memory");
  }

  @Test
  void changesNothingWithoutTheController() throws IOException {
    Files.writeString(cgroup.resolve("cgroup.controllers"), "cpu pids\n");
    Files.writeString(cgroup.resolve("cgroup.procs"), ProcessHandle.current().pid() + "\n");

    assertThat(MemoryController.tryEnableInDelegated(cgroup)).isFalse();

    assertThat(cgroup.resolve("worker")).doesNotExist();
    assertThat(cgroup.resolve("cgroup.subtree_control")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "1, 0, false", "0, 2, false", "10, 2, true"})
  void blamesTheLimitOnlyIfItWasReachedAndAProcessWasKilled(
      int oomCount, int killCount, boolean wasKilledAtLimit) throws IOException {
    Files.writeString(
        cgroup.resolve("memory.events"),
        "low 0\nhigh 0\nmax 35\noom %d\noom_kill %d\noom_group_kill 0\n"
            .formatted(oomCount, killCount));

    assertThat(MemoryController.wasKilledAtLimit(cgroup)).isEqualTo(wasKilledAtLimit);
  }
}
