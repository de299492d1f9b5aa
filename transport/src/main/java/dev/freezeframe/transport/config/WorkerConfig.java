package dev.freezeframe.transport.config;

import dev.freezeframe.protocol.WorkerAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The configuration of one worker.
 *
 * @param address its ID, machine ID and advertised address
 * @param slots the number of CPUs that it offers to tasks
 * @param ninjaJobCount how many Ninja edges fill its slots, if fewer than {@code slots}
 * @param memoryBytes the memory that it offers to tasks
 * @param labels what task requirements are matched against
 * @param cgroupDirectory a delegated cgroup v2 directory
 * @param sandboxMode {@code auto}, {@code namespaces} or {@code none}
 * @param hiddenSiblingGlob the names beside the node's directory that tasks cannot read
 * @param joinTokenFile the token with which the worker joined, which tasks cannot read
 * @param diskQuotaBytes the size above which the blob store evicts cached blobs
 */
public record WorkerConfig(
    ClusterConfig cluster,
    WorkerAddress address,
    String bindHost,
    int bindPort,
    int slots,
    OptionalInt ninjaJobCount,
    long memoryBytes,
    Map<String, String> labels,
    Optional<Path> cgroupDirectory,
    String sandboxMode,
    Optional<String> hiddenSiblingGlob,
    Optional<Path> joinTokenFile,
    long diskQuotaBytes) {
  public WorkerConfig {
    labels = Map.copyOf(labels);
  }

  public InetSocketAddress getBindAddress() {
    return new InetSocketAddress(bindHost, bindPort);
  }
}
