package dev.freezeframe.coordinator.raft;

import java.util.concurrent.ExecutorService;

/** The parts of a replica that exist before its Raft node does. */
record ReplicaContext(
    ReplicaOptions options,
    ReplicaStorage storage,
    ReplicaRpcClient client,
    ReplicatedStateMachine stateMachine,
    ExecutorService backgroundExecutor) {}
