package dev.freezeframe.worker.overlay;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.action.ScratchPaths;
import dev.freezeframe.files.BlobSink;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.OverlaySpecification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What one edge finds in its upper layer when it starts, and what counts as its outputs there. */
public final class BuildOverlay {

  private final OverlaySpecification specification;
  private final List<Layer> layers;
  private final LayerLayout layout;
  private final Path upperDirectory;
  private final MergedDirectory lowerRoot;
  private final UpperLayer upper;
  private final HardLinkCopies copies;
  private final long startNanos = FileMetadata.getCurrentTimeNanos();

  /** {@code layers} are topmost first. */
  public BuildOverlay(OverlaySpecification specification, List<Layer> layers, Path upperDirectory) {
    this.specification = specification;
    this.layers = List.copyOf(layers);
    this.layout = new LayerLayout(specification.getWorkspace());
    this.upperDirectory = upperDirectory;
    this.lowerRoot = new MergedDirectory(Layer.listDirectories(layers));
    this.upper =
        new UpperLayer(
            upperDirectory, layout, lowerRoot.parts(), Layer.collectRestrictedModes(layers));
    this.copies = new HardLinkCopies(upperDirectory, lowerRoot);
  }

  /** Returns the directories that Ninja creates before it runs a command, relative to a layer. */
  public static Set<Path> listOutputDirectories(
      OverlaySpecification specification, List<String> outputs, List<Layer> layers)
      throws IOException {
    LayerLayout layout = new LayerLayout(specification.getWorkspace());
    List<Path> lowerLayers = Layer.listDirectories(layers);
    Set<Path> directories = new HashSet<>();
    layout.getRoots().forEach(root -> directories.add(layout.resolveRoot(Path.of(""), root)));
    List<String> files = new ArrayList<>(outputs);
    Collections.addAll(
        files, specification.getEdge().getDepfile(), specification.getEdge().getResponseFile());
    files.removeIf(String::isEmpty);
    for (String file : files) {
      UpperLayer.findParent(file, layout, lowerLayers).ifPresent(directories::add);
    }
    return directories;
  }

  /** The upper layer must contain {@code outputDirectories} and nothing else. */
  public void prepareUpperLayer(List<String> outputs, Set<Path> outputDirectories)
      throws IOException {
    List<Path> inputs = toLayerPaths(specification.getDeclaredInputsList());
    List<Path> declared = Stream.concat(inputs.stream(), toLayerPaths(outputs).stream()).toList();
    for (Layer layer : layers) {
      if (specification.getLimitsHardLinkCopies()) {
        copies.copyLinkedFiles(layer, declared);
      } else {
        copies.copyAllLinkedFiles(layer);
      }
    }
    writeResponseFile(specification.getEdge());
    Set<Path> directories = new HashSet<>(outputDirectories);
    copies.getCopiedNames().forEach(name -> directories.add(name.getParent()));
    upper.copyLowerModes(directories);
  }

  /**
   * Returns a path whose change may have separated it from its other hard links. That includes a
   * deleted one, which the task may have written or renamed first.
   */
  public Optional<String> findSeparatedLink() throws IOException {
    List<Layer> linkedLayers =
        layers.stream()
            .filter(layer -> !copies.getCopiedNames().containsAll(layer.hardLinks().keySet()))
            .toList();
    if (linkedLayers.isEmpty() || !specification.getLimitsHardLinkCopies()) {
      return Optional.empty();
    }
    for (UpperLayer.Change change : upper.listChanges()) {
      Path name = layout.findLayerPath(change.path()).orElseThrow();
      for (Layer layer : linkedLayers) {
        if (copies.isUncopiedLink(layer, name)) {
          return Optional.of(change.path());
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the absolute paths that the task has changed through any of their hard links. */
  public List<String> listChangedHardLinks() throws IOException {
    return copies.listChangedNames().stream()
        .map(name -> layout.toAbsolutePath(name).toString())
        .toList();
  }

  /**
   * Returns whether the edge should write, but has changed neither its depfile nor one of {@code
   * outputs}.
   */
  public boolean hasCompiledNothing(List<String> outputs) throws IOException {
    EdgePlan edge = specification.getEdge();
    return edge.getAlwaysWrites()
        && upper.listChanges().stream()
            .map(UpperLayer.Change::path)
            .noneMatch(path -> path.equals(edge.getDepfile()) || outputs.contains(path));
  }

  /** Like Ninja, keeps the response file only if the command has not {@code succeeded}. */
  public List<UpperLayer.Change> listOutputs(boolean succeeded) throws IOException {
    ScratchPaths scratchPaths = new ScratchPaths(specification.getWorkspace());
    // This makes every directory accessible.
    List<UpperLayer.Change> changes = upper.listChanges();
    Set<Path> unchangedFiles = copies.listUnchangedFiles();
    List<UpperLayer.Change> outputs = new ArrayList<>();
    UpperLayer.Change removal = null;
    for (UpperLayer.Change change : changes.reversed()) {
      if (change.kind() == UpperLayer.Kind.PARENT
          && (outputs.isEmpty() || !isBelow(outputs.getLast(), change))) {
        continue;
      }
      // A scratch file that stayed would keep its directory from being deleted or replaced.
      boolean hasRemovedParent = removal != null && isBelow(change, removal);
      if (!(succeeded && change.path().equals(specification.getEdge().getResponseFile()))
          && (!scratchPaths.containsPath(change.path()) || hasRemovedParent)
          && change.file().filter(unchangedFiles::contains).isEmpty()
          && !GitRepositories.isSideEffect(change, upper)) {
        outputs.add(change);
        if (!hasRemovedParent
            && change.file().filter(file -> Files.isDirectory(file, NOFOLLOW_LINKS)).isEmpty()) {
          removal = change;
        }
      }
    }
    return outputs.reversed();
  }

  private boolean isBelow(UpperLayer.Change change, UpperLayer.Change directory) {
    Path buildDirectory = layout.getBuildDirectory();
    return buildDirectory
        .resolve(change.path())
        .startsWith(buildDirectory.resolve(directory.path()));
  }

  /** Adds the blobs of {@code outputs} to {@code sink} and returns their entries. */
  public List<FileEntry> scanOutputs(List<UpperLayer.Change> outputs, BlobSink sink)
      throws IOException {
    int umask = ~FileMetadata.readMode(upperDirectory) & FileMetadata.PERMISSION_BITS;
    long newestInputNanos = layers.stream().mapToLong(Layer::newestTimeNanos).max().orElse(0);
    return new ClockCorrection(newestInputNanos, startNanos, FileMetadata.getCurrentTimeNanos())
        .correctTimes(new ChangeScanner(sink, umask, upper).scanChanges(outputs));
  }

  private List<Path> toLayerPaths(List<String> paths) {
    return paths.stream().map(layout::findLayerPath).flatMap(Optional::stream).toList();
  }

  private void writeResponseFile(EdgePlan edge) throws IOException {
    if (edge.hasResponseFile()) {
      Path parent =
          UpperLayer.findParent(edge.getResponseFile(), layout, lowerRoot.parts())
              .orElseThrow(
                  () ->
                      new InvalidTreeException(
                          "the response file \"%s\" is outside the source and build directories"
                              .formatted(edge.getResponseFile())));
      Files.writeString(
          upperDirectory.resolve(parent).resolve(Path.of(edge.getResponseFile()).getFileName()),
          edge.getResponseFileContent());
    }
  }
}
