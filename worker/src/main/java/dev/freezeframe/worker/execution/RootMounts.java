package dev.freezeframe.worker.execution;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.PathResolver;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.OverlaySpecification;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.observation.AccessRecorder;
import dev.freezeframe.worker.observation.BuildScopes;
import dev.freezeframe.worker.observation.ObservationScope;
import dev.freezeframe.worker.observation.RootPaths;
import dev.freezeframe.worker.overlay.BuildOverlay;
import dev.freezeframe.worker.overlay.DyndepOutputs;
import dev.freezeframe.worker.overlay.Layer;
import dev.freezeframe.worker.overlay.LayerCache;
import dev.freezeframe.worker.overlay.LayerLayout;
import dev.freezeframe.worker.overlay.LayerView;
import dev.freezeframe.worker.overlay.UpperLayer;
import dev.freezeframe.worker.sandbox.OverlayMount;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The source and build directories of a Ninja build, mounted at their original paths. The outputs
 * are whatever the task changes in them, declared or not.
 */
final class RootMounts {

  private static final Path UPPER_DIRECTORY = Path.of("upper");
  private static final Path OVERLAY_WORK_DIRECTORY = Path.of("overlay");

  private final AttemptId attempt;
  private final OverlaySpecification overlay;
  private final List<String> outputs;
  private final WorkerStorage storage;
  private final LayerLayout layout;
  private final boolean needsAllFiles;

  /** The layers that have been acquired, in the order of their keys. */
  private final List<Layer> layers = new ArrayList<>();

  private volatile Optional<LayerFiller> filler = Optional.empty();
  private Optional<BuildOverlay> files = Optional.empty();
  private Set<Path> outputDirectories = Set.of();

  /** Those that only the dyndep file declares. */
  private List<String> implicitOutputs = List.of();

  RootMounts(AttemptId attempt, AttemptSpecification specification, WorkerStorage storage) {
    this.attempt = attempt;
    this.overlay = specification.getOverlay();
    this.outputs = specification.getOutputsList();
    this.storage = storage;
    this.needsAllFiles = overlay.getNeedsAllFiles() || specification.getUnobserved();
    this.layout = new LayerLayout(overlay.getWorkspace());
  }

  /** Creates the missing layers, and returns the scratch directories that the mounts need. */
  Set<Path> acquireLayers(HeldCalls heldCalls) throws IOException, InterruptedException {
    List<LayerFiller.Part> parts = new ArrayList<>();
    for (ByteString key : overlay.getLayerKeysList()) {
      LayerCache.ContentSource source = () -> storage.getLeader().getLayer(attempt, key);
      layers.add(storage.getLayers().acquireLayer(attempt.getRun(), key, layout, source));
      layers
          .getLast()
          .placeholders()
          .forEach(files -> parts.add(new LayerFiller.Part(files, source)));
    }
    filler = Optional.of(new LayerFiller(attempt, layout, layers, parts, heldCalls));
    filler
        .orElseThrow()
        .beginAttempt(needsAllFiles ? Optional.empty() : Optional.of(listKnownReads()));
    if (overlay.getEdge().hasDyndep()) {
      implicitOutputs = DyndepOutputs.listImplicitOutputs(overlay, outputs, layers, createView());
    }
    outputDirectories =
        BuildOverlay.listOutputDirectories(
            overlay, Stream.concat(outputs.stream(), implicitOutputs.stream()).toList(), layers);
    Set<Path> directories = new HashSet<>(List.of(OVERLAY_WORK_DIRECTORY));
    outputDirectories.forEach(directory -> directories.add(UPPER_DIRECTORY.resolve(directory)));
    return directories;
  }

  /** The worker itself reads the dyndep file. */
  private List<String> listKnownReads() throws IOException {
    List<String> paths = new ArrayList<>(overlay.getDeclaredInputsList());
    if (overlay.getEdge().hasDyndep()) {
      paths.add(
          PathResolver.tracePath(
                  createView(), layout.getBuildDirectory().resolve(overlay.getEdge().getDyndep()))
              .getLast());
    }
    return paths;
  }

  /** Discards the result of a command that has lacked the content of a placeholder. */
  Termination checkPlaceholders(Termination termination) {
    return filler.map(present -> present.checkTermination(termination)).orElse(termination);
  }

  /** Must precede any process in the sandbox whose calls are not observed. Thread-safe. */
  void fillAllFiles() throws IOException, InterruptedException {
    if (filler.isPresent()) {
      filler.get().prefillFiles(Optional.empty());
    }
  }

  void prepareUpperLayer(Path scratchDirectory) throws IOException {
    files =
        Optional.of(new BuildOverlay(overlay, layers, scratchDirectory.resolve(UPPER_DIRECTORY)));
    files.orElseThrow().prepareUpperLayer(outputs, outputDirectories);
  }

  AccessRecorder createRecorder() {
    var recorder =
        new AccessRecorder(
            new RootPaths(
                layout.getRoots().stream().map(Path::toString).toList(),
                layers.stream().map(Layer::linkNames).toList()));
    filler.filter(LayerFiller::hasMissingFiles).ifPresent(recorder::setMissingFiles);
    return recorder;
  }

  List<OverlayMount> listMounts(Path scratchDirectory) {
    return layout.getRoots().stream()
        .map(
            root ->
                new OverlayMount(
                    Layer.listMountedDirectories(layers),
                    scratchDirectory.resolve(UPPER_DIRECTORY),
                    scratchDirectory.resolve(OVERLAY_WORK_DIRECTORY),
                    layout.resolveRoot(Path.of(""), root),
                    root))
        .toList();
  }

  Path getBuildDirectory() {
    return layout.getBuildDirectory();
  }

  Optional<ResultSaver.OutputCollector> findOutputs(boolean succeeded) throws IOException {
    BuildOverlay prepared = files.orElseThrow();
    List<UpperLayer.Change> changes = prepared.listOutputs(succeeded);
    return changes.isEmpty()
        ? Optional.empty()
        : Optional.of(sink -> prepared.scanOutputs(changes, sink));
  }

  Optional<String> findSeparatedLink() throws IOException {
    return files.orElseThrow().findSeparatedLink();
  }

  boolean hasCompiledNothing() throws IOException {
    return files.orElseThrow().hasCompiledNothing(outputs);
  }

  ObservationScope createScope(AttemptSpecification specification) throws IOException {
    AttemptSpecification.Builder complete =
        specification.toBuilder().addAllOutputs(implicitOutputs);
    complete.getOverlayBuilder().addAllDeclaredInputs(files.orElseThrow().listChangedHardLinks());
    return BuildScopes.createScope(complete.build(), createView());
  }

  LayerView createView() throws IOException {
    return new LayerView(layout, layers, storage.getLayerIndex(), storage.getDigests());
  }

  void releaseLayers() {
    layers.forEach(storage.getLayers()::releaseLayer);
    layers.clear();
  }
}
