package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ProcessSpawner;
import dev.freezeframe.worker.linux.SpawnOperation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * A spawn that counts as holding a copy of the JVM's descriptors until it is closed. A copy is
 * registered before the actions are recorded, so this blocks in that step.
 */
final class StalledSpawn implements AutoCloseable {
  /** The timeout for an operation that must not wait for this spawn. */
  static final Duration TIMEOUT = Duration.ofSeconds(25);

  private final CompletableFuture<Boolean> released = new CompletableFuture<>();
  private final FutureTask<?> spawn;

  StalledSpawn() throws IOException {
    var operation = new SpawnOperation(ProcessSpawner.getInstance(), List.of());
    var registered = new CompletableFuture<Boolean>();
    spawn =
        new FutureTask<>(
            () ->
                operation.startPrograms(
                    _ -> {
                      registered.complete(true);
                      released.join();
                    },
                    List.of()));
    Thread.ofPlatform().start(spawn);
    registered.join();
  }

  @Override
  public void close() throws ExecutionException, InterruptedException {
    released.complete(true);
    spawn.get();
  }
}
