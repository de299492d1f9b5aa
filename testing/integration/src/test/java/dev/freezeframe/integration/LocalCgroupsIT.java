package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TemporaryCgroup;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class LocalCgroupsIT {
  @Test
  void stopDeletesTheCgroupsOfRunningAndKilledWorkersAndStartRecreatesThem() throws IOException {
    try (TemporaryCgroup cgroup = TemporaryCgroup.createOrSkipTest();
        TestCluster cluster =
            new TestCluster(
                "--coordinators",
                1,
                "--workers",
                2,
                "--slots",
                1,
                "--cgroup-directory",
                cgroup.path())) {
      TaskProbe probe = cluster.start().createProbe();
      TestWorkflow workflow = cluster.createWorkflow();
      workflow.addTask("first", probe.createCommand("write_heartbeats_until end"));
      workflow.addTask("second", probe.createCommand("write_heartbeats_until end"));
      workflow.submit();
      probe.waitForHeartbeats("first", "second");
      cluster.killNode("worker-1");

      cluster.getCli().run("local", "stop", "--directory", cluster.getDirectory()).expectSuccess();

      assertThat(cgroup.path()).isDirectoryNotContaining(Files::isDirectory);
      cluster.start();
      probe.waitForHeartbeats("first", "second");
    }
  }
}
