package dev.freezeframe.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides a coordinator's file descriptors among its kinds of connection. Their sum stays below
 * {@code descriptorLimit}, so Raft can always open its files and reach the other replicas.
 */
public record DescriptorBudget(long descriptorLimit) {
  /** For other replicas and joining workers, which make calls without having a session. */
  public static final int INBOUND_CALL_CONNECTION_COUNT = 64;

  /** For the JVM, Raft, event loops, and connections that are being refused. */
  private static final int RESERVED_COUNT = 512;

  private static final int MAX_HTTP_CONNECTION_COUNT = 16_384;

  private static final int MIN_SHARED_COUNT = 256;

  public static DescriptorBudget forCurrentProcess() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new DescriptorBudget(system.getMaxFileDescriptorCount());
  }

  public int getMaxHttpConnectionCount() {
    return Math.min(getSharedCount() / 8, MAX_HTTP_CONNECTION_COUNT);
  }

  /** Returns the limit for the connections from and to workers together. */
  public int getMaxNodeConnectionCount() {
    return getSharedCount() - getMaxHttpConnectionCount();
  }

  /** Leaves a sixteenth of the descriptors to the coordinator's own calls to workers. */
  public int getMaxWorkerCount() {
    return getMaxNodeConnectionCount() - getSharedCount() / 16 - INBOUND_CALL_CONNECTION_COUNT;
  }

  private int getSharedCount() {
    return Math.clamp(descriptorLimit - RESERVED_COUNT, MIN_SHARED_COUNT, Integer.MAX_VALUE);
  }
}
