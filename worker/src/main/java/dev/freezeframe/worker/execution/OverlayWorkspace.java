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
import dev.freezeframe.worker.overlay.ScratchDirectories;
import dev.freezeframe.worker.overlay.UpperLayer;
import dev.freezeframe.worker.sandbox.ExposedDirectory;
import dev.freezeframe.worker.sandbox.OverlayMount;
import dev.freezeframe.worker.sandbox.SandboxSpecification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The source and build directories of a Ninja build, mounted at their original paths. The outputs
 * are whatever the task changes in them, declared or not.
 */
final class OverlayWorkspace implements Workspace {
  private static final Path PRIVATE_DIRECTORY = Path.of("work");
  private static final Path UPPER_DIRECTORY = Path.of("upper");
  private static final Path OVERLAY_WORK_DIRECTORY = Path.of("overlay");

  private final AttemptId attempt;
  private final OverlaySpecification overlay;
  private final WorkerStorage storage;
  private final LayerLayout layout;

  /** The layers that have been acquired, in the order of their keys. */
  private final List<Path> lowerLayers = new ArrayList<>();

  private Optional<ScratchDirectories.Tree> scratch = Optional.empty();

  /** Listed once, after every process has exited. */
  private Optional<List<UpperLayer.Change>> changes = Optional.empty();

  OverlayWorkspace(AttemptId attempt, OverlaySpecification overlay, WorkerStorage storage) {
    this.attempt = attempt;
    this.overlay = overlay;
    this.storage = storage;
    this.layout = new LayerLayout(overlay.getWorkspace());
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
    EdgePlan edge = overlay.getEdge();
    scratch =
        Optional.of(
            storage.getScratchDirectories().acquireTree(listScratchDirectories(specification)));
    if (edge.hasResponseFile()) {
      Path parent =
          UpperLayer.findParent(edge.getResponseFile(), layout, lowerLayers)
              .orElseThrow(
                  () ->
                      new InvalidTreeException(
                          "the response file \"%s\" is behind a symbolic link or outside the source and build directories"
                              .formatted(edge.getResponseFile())));
      Files.writeString(
          resolveScratch(UPPER_DIRECTORY)
              .resolve(parent)
              .resolve(Path.of(edge.getResponseFile()).getFileName()),
          edge.getResponseFileContent());
    }
  }

  /** Includes the directories that Ninja creates before it runs a command. */
  private Set<Path> listScratchDirectories(AttemptSpecification specification) throws IOException {
    Set<Path> directories = new HashSet<>(List.of(PRIVATE_DIRECTORY, OVERLAY_WORK_DIRECTORY));
    layout.getRoots().forEach(root -> directories.add(layout.resolveRoot(UPPER_DIRECTORY, root)));
    List<String> files = new ArrayList<>(specification.getOutputsList());
    Collections.addAll(files, overlay.getEdge().getDepfile(), overlay.getEdge().getResponseFile());
    files.removeIf(String::isEmpty);
    for (String file : files) {
      UpperLayer.findParent(file, layout, lowerLayers)
          .map(UPPER_DIRECTORY::resolve)
          .ifPresent(directories::add);
    }
    return directories;
  }

  @Override
  public SandboxSpecification describeSandbox(
      String command,
      Map<String, String> environment,
      Path logFile,
      List<ExposedDirectory> exposedDirectories,
      SchedulingPolicy policy,
      List<String> outputs) {
    List<OverlayMount> mounts =
        layout.getRoots().stream()
            .map(
                root ->
                    new OverlayMount(
                        lowerLayers,
                        resolveScratch(UPPER_DIRECTORY),
                        resolveScratch(OVERLAY_WORK_DIRECTORY),
                        layout.resolveRoot(Path.of(""), root),
                        root))
            .toList();
    return new SandboxSpecification(
        command,
        environment,
        resolveScratch(PRIVATE_DIRECTORY),
        logFile,
        exposedDirectories,
        mounts,
        Optional.of(layout.getBuildDirectory()),
        policy,
        outputs);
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
  public void releaseSharedFiles() throws IOException {
    overlay
        .getLayerKeysList()
        .subList(0, lowerLayers.size())
        .forEach(storage.getLayers()::releaseLayer);
    lowerLayers.clear();
    if (scratch.isPresent()) {
      ScratchDirectories.Tree released = scratch.get();
      scratch = Optional.empty();
      storage.getScratchDirectories().releaseTree(released);
    }
  }

  private Path resolveScratch(Path relativePath) {
    return scratch.orElseThrow().root().resolve(relativePath);
  }

  private List<UpperLayer.Change> listChanges() throws IOException {
    if (changes.isEmpty()) {
      changes =
          Optional.of(
              new UpperLayer(resolveScratch(UPPER_DIRECTORY), layout, lowerLayers)
                  .listChanges().stream()
                      .filter(change -> !change.path().equals(overlay.getEdge().getResponseFile()))
                      .toList());
    }
    return changes.orElseThrow();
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
