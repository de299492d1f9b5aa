package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.files.Digests;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestWorkflow;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.UploadPlan;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class UploadPlacementIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 3);

  /** Each key ranks the workers differently, as the arrival of a new one does. */
  @Test
  void planKeepsTheWorkersThatHaveALargeSource() throws IOException {
    String content = "x".repeat(17 << 20);
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.writeSource("large", content);
    workflow.addTask("task", "true").inputs("large");
    workflow.submit("--paused");
    byte[] digests =
        DigestList.newBuilder()
            .addDigests(Digests.computeDigest(ByteString.copyFromUtf8(content)))
            .build()
            .toByteArray();

    for (int key = 0; key < 10; key++) {
      ApiCall call =
          ApiCall.post("/v1/uploads/plan")
              .withQuery("key", key)
              .withBody(MediaTypes.PROTOBUF, digests);
      assertThat(
              UploadPlan.parseFrom(cluster.getClient().getConnection().send(call)).getMissingList())
          .isEmpty();
    }
  }
}
