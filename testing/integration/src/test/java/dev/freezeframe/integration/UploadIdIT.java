package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.client.ApiCall;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A malformed upload ID is the client's error, and not a worker's. */
class UploadIdIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  /** Each is the Base64 of a valid message that has no manifest digest. */
  @ParameterizedTest
  @ValueSource(strings = {"", "CgA"})
  void restartRefusesAnUploadIdWithoutAManifest(String uploadId) {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("link", "true");
    TestRun run = workflow.submit("--paused");
    ApiCall call =
        ApiCall.post("/v1/runs/{run}/restart", run.id())
            .withJson(Map.of("task", "link", "sources", uploadId));

    assertThatThrownBy(() -> cluster.getClient().getConnection().send(call))
        .hasMessageContaining("is not an upload ID");
  }
}
