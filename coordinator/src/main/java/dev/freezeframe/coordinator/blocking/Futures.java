package dev.freezeframe.coordinator.blocking;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Waits for the control thread's futures on a handler's thread. */
public final class Futures {
  private Futures() {}

  /**
   * Returns the result of {@code future}, or throws the unchecked exception that it failed with.
   */
  public static <T extends @Nullable Object> T await(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new CompletionException(e.getCause());
    }
  }
}
