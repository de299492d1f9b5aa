package dev.freezeframe.cli.cluster;

import dev.freezeframe.cli.command.CommandContext;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Connects to the configured cluster while a command reads its input. An invalid configuration is
 * reported only if the command turns out to need the cluster.
 */
public final class PendingAccess implements AutoCloseable {
  private final CommandContext context;
  private final CompletableFuture<ClusterAccess> access;

  private PendingAccess(CommandContext context, CompletableFuture<ClusterAccess> access) {
    this.context = context;
    this.access = access;
  }

  public static PendingAccess startConnecting(CommandContext context) {
    return new PendingAccess(
        context,
        CompletableFuture.supplyAsync(
            () -> {
              ClusterAccess access = ClusterAccess.connect(context);
              access.getClient().startConnecting();
              return access;
            },
            task -> Thread.ofPlatform().daemon().name("client-connector").start(task)));
  }

  /** See {@link ClusterAccess#connect}. */
  public ClusterAccess getConfigured() {
    try {
      return access.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** See {@link ClusterAccess#connectOrStart}. */
  public ClusterAccess getConfiguredOrStart() throws IOException, InterruptedException {
    return context.configFile().isPresent()
        ? getConfigured()
        : ClusterAccess.connectOrStart(context);
  }

  @Override
  public void close() {
    var _ = access.thenAccept(ClusterAccess::close);
  }
}
