package dev.freezeframe.worker.execution;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.DigestCache;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.OverlaySpecification;
import dev.freezeframe.worker.observation.AccessRecorder;
import dev.freezeframe.worker.observation.BuildScopes;
import dev.freezeframe.worker.observation.RootPaths;
import dev.freezeframe.worker.overlay.BuildOverlay;
import dev.freezeframe.worker.overlay.Layer;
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

/**
 * The source and build directories of a Ninja build, mounted at their original paths. The outputs
 * are whatever the task changes in them, declared or not.
 */
final class OverlayWorkspace extends Workspace {

  private static final Path UPPER_DIRECTORY = Path.of("upper");
  private static final Path OVERLAY_WORK_DIRECTORY = Path.of("overlay");

  private final AttemptId attempt;
  private final OverlaySpecification overlay;
  private final WorkerStorage storage;
  private final LayerLayout layout;

  /** The layers that have been acquired, in the order of their keys. */
  private final List<Layer> layers = new ArrayList<>();

  private Optional<BuildOverlay> files = Optional.empty();
  private Optional<AccessRecorder> recorder = Optional.empty();

  OverlayWorkspace(AttemptId attempt, OverlaySpecification overlay, WorkerStorage storage) {
    super(storage.getScratchDirectories());
    this.attempt = attempt;
    this.overlay = overlay;
    this.storage = storage;
    this.layout = new LayerLayout(overlay.getWorkspace());
  }

  @Override
  void prepareFiles(AttemptSpecification specification) throws IOException, InterruptedException {
    for (ByteString key : overlay.getLayerKeysList()) {
      layers.add(
          storage
              .getLayers()
              .acquireLayer(
                  key, layout, () -> storage.getLeader().getLayer(attempt, layers.size())));
    }
    List<String> outputs = specification.getOutputsList();
    Set<Path> outputDirectories = BuildOverlay.listOutputDirectories(overlay, outputs, layers);
    Set<Path> directories = new HashSet<>(List.of(OVERLAY_WORK_DIRECTORY));
    outputDirectories.forEach(directory -> directories.add(UPPER_DIRECTORY.resolve(directory)));
    acquireDirectories(directories);
    files = Optional.of(new BuildOverlay(overlay, layers, resolveScratch(UPPER_DIRECTORY)));
    files.orElseThrow().prepareUpperLayer(outputs, outputDirectories);
    var rootPaths =
        new RootPaths(
            layout.getRoots().stream().map(Path::toString).toList(),
            layers.stream().map(Layer::linkNames).toList());
    recorder = Optional.of(new AccessRecorder(rootPaths));
  }

  @Override
  Optional<AccessRecorder> findRecorder() {
    return recorder;
  }

  @Override
  List<OverlayMount> listMounts() {
    return layout.getRoots().stream()
        .map(
            root ->
                new OverlayMount(
                    Layer.listDirectories(layers),
                    resolveScratch(UPPER_DIRECTORY),
                    resolveScratch(OVERLAY_WORK_DIRECTORY),
                    layout.resolveRoot(Path.of(""), root),
                    root))
        .toList();
  }

  @Override
  Optional<Path> findTaskDirectory() {
    return Optional.of(layout.getBuildDirectory());
  }

  /** Ninja does not require a command to create its outputs. */
  @Override
  void checkOutputs(List<String> outputs) {}

  @Override
  Optional<ResultSaver.OutputCollector> findOutputs(List<String> outputs, boolean succeeded)
      throws IOException {
    BuildOverlay prepared = files.orElseThrow();
    List<UpperLayer.Change> changes = prepared.listOutputs(succeeded);
    return changes.isEmpty()
        ? Optional.empty()
        : Optional.of(sink -> prepared.scanOutputs(changes, sink));
  }

  @Override
  Optional<List<Observation>> collectObservations(
      AttemptSpecification specification, DigestCache digests) throws IOException {
    var roots = new LayerView(layout, layers, storage.getLayerIndex(), digests);
    return recorder
        .orElseThrow()
        .collectObservations(BuildScopes.createScope(specification, roots), digests);
  }

  @Override
  void releaseInputs() {
    overlay.getLayerKeysList().subList(0, layers.size()).forEach(storage.getLayers()::releaseLayer);
    layers.clear();
  }
}
