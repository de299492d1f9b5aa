package dev.freezeframe.worker.execution;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.OverlaySpecification;
import dev.freezeframe.protocol.files.BlobSink;
import dev.freezeframe.protocol.files.InvalidTreeException;
import dev.freezeframe.protocol.files.TreeScanner;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.overlay.LayerLayout;
import dev.freezeframe.worker.overlay.UpperLayer;
import dev.freezeframe.worker.sandbox.ExposedDirectory;
import dev.freezeframe.worker.sandbox.OverlayMount;
import dev.freezeframe.worker.sandbox.SandboxSpecification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The source and build directories of a Ninja build, mounted at their original paths. The outputs
 * are whatever the task changes in them, declared or not.
 */
final class OverlayWorkspace implements Workspace {
  private final AttemptId attempt;
  private final OverlaySpecification overlay;
  private final WorkerStorage storage;
  private final LayerLayout layout;
  private final Path privateDirectory;
  private final Path upperDirectory;
  private final Path overlayWorkDirectory;

  /** The layers that have been acquired, in the order of their keys. */
  private final List<Path> lowerLayers = new ArrayList<>();

  OverlayWorkspace(
      AttemptId attempt, OverlaySpecification overlay, Path directory, WorkerStorage storage) {
    this.attempt = attempt;
    this.overlay = overlay;
    this.storage = storage;
    this.layout = new LayerLayout(overlay.getWorkspace());
    this.privateDirectory = directory.resolve("work");
    this.upperDirectory = directory.resolve("upper");
    this.overlayWorkDirectory = directory.resolve("overlay");
  }

  @Override
  public void prepareFiles(AttemptSpecification specification)
      throws IOException, InterruptedException {
    for (ByteString key : overlay.getLayerKeysList()) {
      lowerLayers.add(
          storage
              .getLayers()
              .acquireLayer(
                  key, layout, () -> storage.getLeader().getLayer(attempt, lowerLayers.size())));
    }
    Files.createDirectories(privateDirectory);
    layout.createRoots(upperDirectory);
    layout.createRoots(overlayWorkDirectory);
    for (String output : specification.getOutputsList()) {
      getUpperLayer().createParents(output);
    }
    EdgePlan edge = overlay.getEdge();
    if (edge.hasDepfile()) {
      getUpperLayer().createParents(edge.getDepfile());
    }
    if (edge.hasResponseFile()) {
      Path file =
          getUpperLayer()
              .createParents(edge.getResponseFile())
              .orElseThrow(
                  () ->
                      new InvalidTreeException(
                          "the response file \"%s\" is behind a symbolic link or outside the source and build directories"
                              .formatted(edge.getResponseFile())));
      Files.writeString(file, edge.getResponseFileContent());
    }
  }

  @Override
  public SandboxSpecification describeSandbox(
      String command,
      Map<String, String> environment,
      Path logFile,
      List<ExposedDirectory> exposedDirectories,
      SchedulingPolicy policy) {
    List<OverlayMount> mounts =
        layout.getRoots().stream()
            .map(
                root ->
                    new OverlayMount(
                        layout.resolveRoots(lowerLayers, root),
                        layout.resolveRoot(upperDirectory, root),
                        layout.resolveRoot(overlayWorkDirectory, root),
                        root))
            .toList();
    return new SandboxSpecification(
        command,
        environment,
        privateDirectory,
        logFile,
        exposedDirectories,
        mounts,
        Optional.of(layout.getBuildDirectory()),
        policy);
  }

  /** Ninja does not require a command to create its outputs. */
  @Override
  public void checkOutputs(List<String> outputs) {}

  @Override
  public boolean hasOutputs(List<String> outputs) throws IOException {
    return !listChanges().isEmpty();
  }

  @Override
  public List<FileEntry> collectOutputs(List<String> outputs, BlobSink sink) throws IOException {
    List<FileEntry> entries = new ArrayList<>();
    for (UpperLayer.Change change : listChanges()) {
      entries.add(describeChange(change, sink).setPath(change.path()).build());
    }
    return entries;
  }

  @Override
  public void releaseSharedFiles() {
    overlay
        .getLayerKeysList()
        .subList(0, lowerLayers.size())
        .forEach(storage.getLayers()::releaseLayer);
    lowerLayers.clear();
  }

  private UpperLayer getUpperLayer() {
    return new UpperLayer(upperDirectory, layout, lowerLayers);
  }

  private List<UpperLayer.Change> listChanges() throws IOException {
    return getUpperLayer().listChanges().stream()
        .filter(change -> !change.path().equals(overlay.getEdge().getResponseFile()))
        .toList();
  }

  private static FileEntry.Builder describeChange(UpperLayer.Change change, BlobSink sink)
      throws IOException {
    if (change.file().isEmpty()) {
      return FileEntry.newBuilder().setDeleted(true);
    }
    Path file = change.file().get();
    BasicFileAttributes attributes =
        Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
    if (attributes.isDirectory()) {
      return FileEntry.newBuilder()
          .setDirectory(sink.addContent(Directory.getDefaultInstance().toByteString()));
    }
    return new TreeScanner(sink)
        .scanFile(file, change.path()).toBuilder()
            .setModifiedTimeNs(attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS));
  }
}
