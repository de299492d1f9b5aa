package dev.freezeframe.ninja.run;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Computes a value on a daemon thread. Closing it waits for that thread. */
final class BackgroundTask<T> implements AutoCloseable {
  interface Computation<T> {
    T computeValue() throws IOException, InterruptedException;
  }

  private final CompletableFuture<T> result;

  BackgroundTask(String threadName, Computation<T> computation) {
    this.result =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                return computation.computeValue();
              } catch (IOException | InterruptedException e) {
                throw new CompletionException(e);
              }
            },
            Thread.ofPlatform().daemon().name(threadName)::start);
  }

  /** Throws what the computation has thrown. */
  T awaitValue() throws IOException {
    try {
      return result.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void close() {
    result.handle((_, _) -> true).join();
  }
}
