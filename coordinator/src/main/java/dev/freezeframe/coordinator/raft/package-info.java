/**
 * A replicated log of opaque entries: SOFAJRaft over the cluster's own transport, with a guard
 * against empty and restored disks. Other packages use only {@link
 * dev.freezeframe.coordinator.raft.RaftReplica} and {@link
 * dev.freezeframe.coordinator.raft.ReplicatedStateMachine}.
 */
package dev.freezeframe.coordinator.raft;
