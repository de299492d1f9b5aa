package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.state.RefusalException;
import java.util.Optional;

/** The outcome of a client's request, once it is known. */
final class PendingReply<T> {
  private Optional<T> result = Optional.empty();
  private Optional<RefusalException> refusal = Optional.empty();

  boolean isDone() {
    return result.isPresent() || refusal.isPresent();
  }

  boolean hasResult() {
    return result.isPresent();
  }

  /** Returns the result, or throws the refusal. */
  T getResult() {
    return result.orElseThrow(refusal::orElseThrow);
  }

  void sendValue(T value) {
    result = Optional.of(value);
  }

  void sendRefusal(RefusalException cause) {
    refusal = Optional.of(cause);
  }
}
