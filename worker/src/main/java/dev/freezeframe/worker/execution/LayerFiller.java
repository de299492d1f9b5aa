package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.transfer.BlobUnavailableException;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.worker.observation.MissingFiles;
import dev.freezeframe.worker.overlay.Layer;
import dev.freezeframe.worker.overlay.LayerCache;
import dev.freezeframe.worker.overlay.LayerLayout;
import dev.freezeframe.worker.overlay.Placeholders;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Fills the {@link Placeholders} in the layers of one attempt. Thread-safe. */
final class LayerFiller implements MissingFiles {
  /**
   * The leader takes a task that has started to have its inputs, so only another attempt can wait
   * for their repair.
   */
  private static final Duration FILL_TIMEOUT = Duration.ofSeconds(30);

  /** The placeholders of a layer, and the leader's description of it. */
  record Part(Placeholders placeholders, LayerCache.ContentSource source) {}

  private final AttemptId attempt;
  private final LayerLayout layout;
  private final List<Layer> layers;
  private final List<Part> parts;

  /** Once a call has been refused the attempt is lost, so the later ones need not wait. */
  private volatile Optional<FillException> failure = Optional.empty();

  LayerFiller(AttemptId attempt, LayerLayout layout, List<Layer> layers, List<Part> parts) {
    this.layers = List.copyOf(layers);
    this.attempt = attempt;
    this.layout = layout;
    this.parts = List.copyOf(parts);
  }

  /**
   * Fills, in one batch for each layer, the files that the task is known to read. It does not
   * retry.
   *
   * @param paths relative to the build directory, or nothing for all files
   */
  void prefillFiles(Optional<List<String>> paths) throws IOException, InterruptedException {
    boolean fillsAll =
        paths.isEmpty() || parts.stream().anyMatch(part -> part.placeholders().hasProcessLink());
    for (Part part : parts) {
      Placeholders placeholders = part.placeholders();
      if (!placeholders.isEmpty()) {
        tryFillPart(
            part,
            fillsAll
                ? placeholders.listFiles()
                : placeholders.selectVisibleFiles(
                    listTrees(placeholders, paths.orElseThrow()), layers));
      }
    }
  }

  @Override
  public boolean hasMissingFiles() {
    for (Part part : parts) {
      if (!part.placeholders().isEmpty()) {
        return true;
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
  public boolean fillFile(long inode, long sizeBytes) throws FillException {
    return fillParts(placeholders -> placeholders.findFile(inode, sizeBytes));
  }

  @Override
  public void fillDirectory(String path) throws FillException {
    fillParts(placeholders -> listTrees(placeholders, List.of(path)));
  }

  @Override
  public void fillAllFiles() throws FillException {
    fillParts(Placeholders::listFiles);
  }

  private List<Placeholders.Placeholder> listTrees(Placeholders placeholders, List<String> paths) {
    return paths.stream()
        .flatMap(path -> layout.findLayerPath(path).stream())
        .flatMap(path -> placeholders.listTree(path).stream())
        .distinct()
        .toList();
  }

  private boolean fillParts(Function<Placeholders, List<Placeholders.Placeholder>> selector)
      throws FillException {
    boolean wasMissing = false;
    for (Part part : parts) {
      List<Placeholders.Placeholder> files = selector.apply(part.placeholders());
      if (!files.isEmpty()) {
        wasMissing = true;
        fillPart(part, files);
      }
    }
    return wasMissing;
  }

  private void fillPart(Part part, List<Placeholders.Placeholder> files) throws FillException {
    if (failure.isPresent()) {
      throw failure.get();
    }
    long deadlineNanos = System.nanoTime() + FILL_TIMEOUT.toNanos();
    RetryBackoff backoff = new RetryBackoff(attempt, "fetch a file");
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
