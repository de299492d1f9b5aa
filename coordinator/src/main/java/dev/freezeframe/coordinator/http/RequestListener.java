package dev.freezeframe.coordinator.http;

import java.time.Duration;

/** Observes completed requests. Thread-safe. */
@FunctionalInterface
public interface RequestListener {
  void onRequestCompleted(Route route, int httpStatus, Duration duration);
}
