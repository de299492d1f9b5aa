package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Passes SOFAJRaft's callbacks to a {@link ReplicatedStateMachine}, and requests snapshots. */
final class StateMachineDriver extends StateMachineAdapter {
  /** Added to each entry's size, so that many small entries also lead to a snapshot. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /**
   * Snapshots take this many times the bytes of the log. A start replays the log since the last
   * one, which is several times slower per byte than loading the snapshot.
   */
  private static final int MAX_WRITE_AMPLIFICATION = 3;

  private final Node node;
  private final Leadership leadership;
  private final ReplicatedStateMachine stateMachine;
  private final Executor backgroundExecutor;
  private final ReplicaContext context;
  private final long startupLogIndex;
  private final int snapshotIntervalBytes;
  private long appliedIndex;
  private long bytesSinceSnapshot;
  private volatile long lastSnapshotBytes;

  StateMachineDriver(
      Node node, Leadership leadership, ReplicaContext context, long startupLogIndex) {
    this.node = node;
    this.leadership = leadership;
    this.context = context;
    this.startupLogIndex = startupLogIndex;
    stateMachine = context.stateMachine();
    backgroundExecutor = context.backgroundExecutor();
    snapshotIntervalBytes = context.options().snapshotIntervalBytes();
  }

  @Override
  public void onApply(Iterator entries) {
    for (; entries.hasNext(); entries.next()) {
      ByteBuffer entry = entries.getData();
      bytesSinceSnapshot += ENTRY_OVERHEAD_BYTES + entry.remaining();
      if (entry.hasRemaining()) {
        applyEntry(entries.getIndex(), entry.slice());
      }
      appliedIndex = entries.getIndex();
      leadership.recordAppliedIndex(appliedIndex);
      if (entries.done() != null) {
        entries.done().run(Status.OK());
      }
    }
    if (bytesSinceSnapshot
        >= Math.max(snapshotIntervalBytes, lastSnapshotBytes / MAX_WRITE_AMPLIFICATION)) {
      bytesSinceSnapshot = 0;
      backgroundExecutor.execute(() -> node.snapshot(null));
    }
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    CompletableFuture<ReplicatedStateMachine.SnapshotContent> content =
        stateMachine.captureSnapshot();
    backgroundExecutor.execute(
        () -> {
          Status status = Status.OK();
          try {
            lastSnapshotBytes = SnapshotFiles.writeSnapshot(writer, content.join());
          } catch (IOException | RuntimeException e) {
            stateMachine.onFailure(e);
            status = new Status(RaftError.EIO, "cannot write the snapshot: %s", e);
          }
          done.run(status);
        });
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    try {
      lastSnapshotBytes = SnapshotFiles.restoreSnapshot(reader, stateMachine);
      SnapshotMeta metadata = reader.load();
      appliedIndex = metadata.getLastIncludedIndex();
      bytesSinceSnapshot = 0;
      // SOFAJRaft reports neither a joint snapshot's members nor the entry that ends that stage.
      if (metadata.getOldPeersCount() > 0) {
        onConfigurationCommitted(
            new Configuration(metadata.getPeersList().stream().map(PeerId::parsePeer).toList()));
      }
      return true;
    } catch (IOException | RuntimeException e) {
      stateMachine.onFailure(e);
      return false;
    }
  }

  @Override
  public void onLeaderStart(long term) {
    if (leadership.startTerm(term)) {
      // The members that were reported at the start may be from an entry that has been discarded.
      try {
        reportMembers(PeerIds.decodeMembers(context.storage().readStatus()));
      } catch (IOException e) {
        stateMachine.onFailure(e);
      }
      stateMachine.onLeadershipStarted(term);
    }
  }

  @Override
  public void onLeaderStop(Status status) {
    if (leadership.stopTerm(status.toString())) {
      stateMachine.onLeadershipStopped();
    }
  }

  /**
   * SOFAJRaft calls this with the new members of a joint entry, which this replica may not have
   * synced yet, and after loading a snapshot. While the log of an earlier process is replayed, the
   * disk has members that are at least as new.
   */
  @Override
  public void onConfigurationCommitted(Configuration configuration) {
    leadership.recordMembers(configuration);
    try {
      List<CoordinatorEndpoint> members =
          appliedIndex < startupLogIndex
              ? PeerIds.decodeMembers(context.storage().readStatus())
              : configuration.getPeers().stream()
                  .map(peer -> PeerIds.decodeEndpoint(peer.toString()))
                  .toList();
      context.client().setMembers(members);
      reportMembers(members);
    } catch (IOException e) {
      stateMachine.onFailure(e);
    }
  }

  @Override
  public void onError(RaftException error) {
    stateMachine.onFailure(new IOException("Raft failed: " + error.getStatus(), error));
  }

  private void reportMembers(List<CoordinatorEndpoint> members) {
    stateMachine.onMembersChanged(
        members.stream().map(context.options()::resolveEndpoint).toList());
  }

  private void applyEntry(long index, ByteBuffer entry) {
    try {
      stateMachine.applyEntry(index, entry);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot apply log entry " + index, e);
    }
  }
}
