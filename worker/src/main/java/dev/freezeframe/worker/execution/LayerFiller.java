package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.transfer.BlobUnavailableException;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.worker.observation.MissingFiles;
import dev.freezeframe.worker.overlay.Layer;
import dev.freezeframe.worker.overlay.LayerCache;
import dev.freezeframe.worker.overlay.LayerLayout;
import dev.freezeframe.worker.overlay.Placeholders;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Fills the {@link Placeholders} in the layers of one attempt. Thread-safe. */
final class LayerFiller implements MissingFiles {
  /**
   * The leader takes a task that has started to have its inputs, so only the next attempt can wait
   * for their repair. That one fetches all files before it starts.
   */
  private static final Duration FILL_TIMEOUT = Duration.ofSeconds(30);

  /** The placeholders of a layer, and the leader's description of it. */
  record Part(Placeholders placeholders, LayerCache.ContentSource source) {}

  private final AttemptId attempt;
  private final LayerLayout layout;
  private final List<Layer> layers;
  private final List<Part> parts;
  private final HeldCalls heldCalls;
  private final long initialEarlyReadCount;

  /** Once a call has been refused the attempt is lost, so the later ones need not wait. */
  private volatile Optional<FillException> failure = Optional.empty();

  private volatile boolean hasFilledAllFiles;

  /** Whether every file had its content before the launch. */
  private volatile boolean wasComplete;

  LayerFiller(
      AttemptId attempt,
      LayerLayout layout,
      List<Layer> layers,
      List<Part> parts,
      HeldCalls heldCalls) {
    this.heldCalls = heldCalls;
    this.layers = List.copyOf(layers);
    this.attempt = attempt;
    this.layout = layout;
    this.parts = List.copyOf(parts);
    this.initialEarlyReadCount = countEarlyReads();
  }

  /**
   * Discards the result of a command if one of its files could not be fetched, or if a placeholder
   * of its layers was read in its time. The kernel does not tell an unprivileged worker by whom.
   */
  Termination checkTermination(Termination termination) {
    if (termination.getCause() == Termination.Cause.LOST) {
      return termination;
    }
    if (failure.isPresent()) {
      Throwable cause = failure.get().getCause();
      return termination.toBuilder()
          .setCause(Termination.Cause.LOST)
          .setMessage(String.valueOf(failure.get().getMessage()))
          .setReadPlaceholder(true)
          .setWorkerFailed(
              !(cause instanceof BlobUnavailableException || cause instanceof RpcException))
          .build();
    }
    return wasComplete || countEarlyReads() == initialEarlyReadCount
        ? termination
        : termination.toBuilder()
            .setCause(Termination.Cause.DISTURBED)
            .setReadPlaceholder(true)
            .setMessage("it may have read a file whose content had not been fetched")
            .build();
  }

  private long countEarlyReads() {
    return parts.stream().mapToLong(part -> part.placeholders().countEarlyReads()).sum();
  }

  /** Precedes the first read for the attempt, by its command or by the worker. */
  void beginAttempt(Optional<List<String>> paths) throws IOException, InterruptedException {
    prefillFiles(paths);
    wasComplete = !hasMissingFiles();
  }

  /**
   * Fills, in one batch for each layer, the files that the task is known to read. It does not
   * retry.
   *
   * @param paths relative to the build directory, or nothing for all files
   */
  void prefillFiles(Optional<List<String>> paths) throws IOException, InterruptedException {
    if (hasMissingFiles()) {
      for (Part part : parts) {
        List<Placeholders.Placeholder> files = listVisibleFiles(part.placeholders(), paths);
        if (!files.isEmpty()) {
          tryFillPart(part, files);
        }
      }
    }
    if (paths.isEmpty()) {
      hasFilledAllFiles = true;
    }
  }

  @Override
  public boolean hasMissingFiles() {
    for (Part part : parts) {
      if (!part.placeholders().isEmpty()) {
        return !hasFilledAllFiles;
      }
    }
    return false;
  }

  @Override
  public boolean mayHaveName(String name) {
    for (Part part : parts) {
      if (part.placeholders().mayHaveName(name)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void fillFile(long inode, long sizeBytes) throws FillException {
    for (Part part : parts) {
      fillPart(part, part.placeholders().findFile(inode, sizeBytes));
    }
  }

  @Override
  public void fillDirectory(String path) throws IOException {
    for (Part part : parts) {
      fillPart(part, listVisibleFiles(part.placeholders(), Optional.of(List.of(path))));
    }
  }

  @Override
  public void fillAllFiles() throws IOException {
    if (hasMissingFiles()) {
      for (Part part : parts) {
        fillPart(part, listVisibleFiles(part.placeholders(), Optional.empty()));
      }
      hasFilledAllFiles = true;
    }
  }

  /** A hidden file can belong to an earlier run, whose blobs may have been deleted. */
  private List<Placeholders.Placeholder> listVisibleFiles(
      Placeholders placeholders, Optional<List<String>> paths) throws IOException {
    if (placeholders.isEmpty()) {
      return List.of();
    }
    return placeholders.selectVisibleFiles(
        paths.isEmpty()
            ? placeholders.listFiles()
            : paths.get().stream()
                .flatMap(path -> layout.findLayerPath(path).stream())
                .flatMap(path -> placeholders.listTree(path).stream())
                .distinct()
                .toList(),
        layers);
  }

  private void fillPart(Part part, List<Placeholders.Placeholder> files) throws FillException {
    if (files.isEmpty()) {
      return;
    }
    if (failure.isPresent()) {
      throw failure.get();
    }
    long deadlineNanos = System.nanoTime() + FILL_TIMEOUT.toNanos();
    RetryBackoff backoff = new RetryBackoff(attempt, "fetch a file");
    heldCalls.beginFetch();
    try {
      while (true) {
        try {
          tryFillPart(part, files);
          return;
        } catch (IOException e) {
          if (System.nanoTime() - deadlineNanos > 0) {
            throw e;
          }
          backoff.awaitRetry(e);
        }
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      failure = Optional.of(new FillException(e));
      throw failure.orElseThrow();
    } finally {
      heldCalls.endFetch();
    }
  }

  /** A layer outlives the run that has named its holders, and repair moves bundles. */
  private static void tryFillPart(Part part, List<Placeholders.Placeholder> files)
      throws IOException, InterruptedException {
    try {
      part.placeholders().fillFiles(files, Optional.empty());
    } catch (BlobUnavailableException _) {
      part.placeholders().fillFiles(files, Optional.of(part.source().fetchContent()));
    }
  }
}
