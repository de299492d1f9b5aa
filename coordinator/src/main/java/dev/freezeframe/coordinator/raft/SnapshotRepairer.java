package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.Node;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a damaged snapshot that a follower asks for with a new one. The leader's memory may be
 * the only intact copy of that state, so it does not halt. Thread-safe.
 */
final class SnapshotRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotRepairer.class);

  private final Node node;
  private final Leadership leadership;
  private final ReplicaContext context;
  private final AtomicBoolean verifying = new AtomicBoolean();

  SnapshotRepairer(Node node, Leadership leadership, ReplicaContext context) {
    this.node = node;
    this.leadership = leadership;
    this.context = context;
  }

  /**
   * Throws if the metadata is damaged. The content is verified in the background, because that can
   * outlast the request's timeout, and the follower verifies it too.
   */
  void checkBeforeTransfer() throws IOException {
    if (!verifying.getAndSet(true)) {
      context.backgroundExecutor().execute(this::replaceSnapshotIfDamaged);
    }
    context.storage().getSnapshots().verifyMetadata();
  }

  private void replaceSnapshotIfDamaged() {
    try {
      context.storage().getSnapshots().verifySnapshot();
      verifying.set(false);
    } catch (IOException e) {
      LOGGER.error("writing a new snapshot: {}", e.getMessage());
      // SOFAJRaft writes a snapshot only if an entry follows the previous one.
      var _ =
          leadership
              .proposeEmptyEntry()
              .thenRunAsync(
                  () -> node.snapshot(_ -> verifying.set(false)), context.backgroundExecutor());
    }
  }
}
