package dev.freezeframe.transport.config;

import java.time.Duration;

/**
 * The limits past which finished runs are deleted, with their artifacts and logs, and fenced
 * workers are removed.
 *
 * @param maxRunCount the limit on the finished runs of one user
 * @param targetMemoryBytes the estimated heap size of finished runs that the users share
 * @param maxMemoryBytes the estimated heap size of finished runs beyond which nobody may submit
 */
public record RetentionConfig(
    Duration maxAge,
    int maxRunCount,
    long targetMemoryBytes,
    long maxMemoryBytes,
    Duration maxFencedWorkerAge) {
  public static final RetentionConfig DEFAULT =
      new RetentionConfig(
          Duration.ofDays(4),
          Integer.MAX_VALUE,
          Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 6),
          Duration.ofDays(1));

  /** The maximum is twice the target, or a third of the heap if that is more. */
  public RetentionConfig(
      Duration maxAge, int maxRunCount, long targetMemoryBytes, Duration maxFencedWorkerAge) {
    this(
        maxAge,
        maxRunCount,
        targetMemoryBytes,
        (long) Math.max(2.0 * targetMemoryBytes, Runtime.getRuntime().maxMemory() / 3.0),
        maxFencedWorkerAge);
  }
}
