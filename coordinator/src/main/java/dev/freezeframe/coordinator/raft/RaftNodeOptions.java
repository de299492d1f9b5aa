package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import java.util.function.IntSupplier;

/** SOFAJRaft's settings. They also carry the replica's client to {@link TransportRpcFactory}. */
final class RaftNodeOptions extends NodeOptions {
  /** Leaves {@link FastFailover} time to finish first, so that the vote is not split. */
  static final int ELECTION_TIMEOUT_MS = 600;

  static final int QUEUE_CAPACITY = 8192;

  private static final int MAX_ELECTION_DELAY_MS = 200;
  private static final int HEARTBEAT_INTERVAL_MS = 50;
  private static final int STEP_DOWN_TIMEOUT_MS = 1500;

  /**
   * A request has up to 512 KiB and one more entry, which has up to 768 KiB. Together they stay
   * below a connection's limit on unsent bytes.
   */
  private static final int MAX_IN_FLIGHT_REQUESTS = 40;

  private final ReplicaStorage storage;
  private final ReplicaRpcClient client;
  private final VoteFilter voteFilter;
  private final IntSupplier catchUpMargin;

  RaftNodeOptions(
      ReplicaStorage storage,
      ReplicaRpcClient client,
      VoteFilter voteFilter,
      IntSupplier catchUpMargin) {
    this.catchUpMargin = catchUpMargin;
    this.storage = storage;
    this.client = client;
    this.voteFilter = voteFilter;
    setServiceFactory(storage);
    setRaftOptions(createRaftOptions());
    setElectionTimeoutMs(ELECTION_TIMEOUT_MS);
    setSnapshotUri(storage.getSnapshotDirectory().toString());
    // StateMachineDriver requests snapshots by log size instead.
    setSnapshotIntervalSecs(0);
    // A third of these are core threads, and the pool grows only when its queue is full.
    setRpcProcessorThreadPoolSize(6);
  }

  static RaftOptions createRaftOptions() {
    var options = new RaftOptions();
    options.setSync(true);
    options.setSyncMeta(true);
    options.setEnableLogEntryChecksum(true);
    options.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
    options.setMaxElectionDelayMs(MAX_ELECTION_DELAY_MS);
    options.setElectionHeartbeatFactor(ELECTION_TIMEOUT_MS / HEARTBEAT_INTERVAL_MS);
    options.setDisruptorBufferSize(QUEUE_CAPACITY);
    options.setMaxReplicatorInflightMsgs(MAX_IN_FLIGHT_REQUESTS);
    // Stepping down at a vote timeout can leak the node's write lock (sofa-jraft pull request
    // 1281).
    options.setStepDownWhenVoteTimedout(false);
    return options;
  }

  ReplicaStorage getStorage() {
    return storage;
  }

  ReplicaRpcClient getClient() {
    return client;
  }

  /** SOFAJRaft asks again after each election timeout in which a new member has not caught up. */
  @Override
  public int getCatchupMargin() {
    return catchUpMargin.getAsInt();
  }

  VoteFilter getVoteFilter() {
    return voteFilter;
  }

  /**
   * Returns how long a leader continues without hearing from a quorum. No read relies on this
   * lease, so it may exceed the election timeout, and stalled followers do not cause an election.
   */
  @Override
  public int getLeaderLeaseTimeoutMs() {
    return STEP_DOWN_TIMEOUT_MS;
  }
}
