package dev.freezeframe.coordinator.raft;

import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The consumer of a replicated log. Except for {@link #onFailure}, methods are called on one
 * thread, in log order, and may block to slow the log down.
 */
public interface ReplicatedStateMachine {
  /** Applies a committed entry. Indexes increase, with gaps for Raft's own entries. */
  void applyEntry(long index, ByteBuffer entry) throws IOException;

  /** Called at most once per term, after every entry of earlier terms has been applied. */
  void onLeadershipStarted(long term);

  /** Ends the leadership that last started. Entries proposed during it may still be applied. */
  void onLeadershipStopped();

  /** Reports the members when they may have changed, which can be before they are on the disk. */
  void onMembersChanged(List<CoordinatorEndpoint> members);

  /** Captures the state that the entries applied so far produce. */
  CompletableFuture<SnapshotContent> captureSnapshot();

  /** Replaces all state with a snapshot, whose checksum has been verified. */
  void restoreSnapshot(InputStream input) throws IOException;

  /** Reports, on any thread, that the replica cannot continue, as after a failed disk write. */
  void onFailure(Throwable cause);

  /** Immutable state, which a background thread writes while later entries are applied. */
  @FunctionalInterface
  interface SnapshotContent {
    void writeTo(OutputStream output) throws IOException;
  }
}
