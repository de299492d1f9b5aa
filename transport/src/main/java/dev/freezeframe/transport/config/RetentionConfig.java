package dev.freezeframe.transport.config;

import java.time.Duration;

/** The limits past which finished runs are deleted, with their artifacts and logs. */
public record RetentionConfig(Duration maxAge, int maxRunCount) {
  public static final RetentionConfig DEFAULT = new RetentionConfig(Duration.ofDays(4), 500);
}
