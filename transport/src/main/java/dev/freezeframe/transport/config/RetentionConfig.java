package dev.freezeframe.transport.config;

import java.time.Duration;

/**
 * The limits past which finished runs are deleted, with their artifacts and logs, and fenced
 * workers are removed.
 *
 * @param maxMemoryBytes the limit on the estimated heap size of all finished runs
 */
public record RetentionConfig(
    Duration maxAge, int maxRunCount, long maxMemoryBytes, Duration maxFencedWorkerAge) {
  public static final RetentionConfig DEFAULT =
      new RetentionConfig(
          Duration.ofDays(4),
          500,
          Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 3),
          Duration.ofDays(1));
}
