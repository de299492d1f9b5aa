package dev.freezeframe.worker.execution;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.store.SpaceClaim;
import dev.freezeframe.artifact.transfer.BlobFetcher;
import dev.freezeframe.artifact.transfer.RemoteTree;
import dev.freezeframe.files.BlobSink;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.files.PathAliases;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.worker.observation.WorkflowObserver;
import dev.freezeframe.worker.overlay.InputOverlay;
import dev.freezeframe.worker.overlay.Layer;
import dev.freezeframe.worker.overlay.LayerCache;
import dev.freezeframe.worker.sandbox.OverlayMount;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The working directory of a task: its declared inputs, as private copies or in shared layers, and
 * the declared outputs that it leaves.
 */
final class PrivateDirectory {
  /** Relative to the scratch directory of the attempt. */
  static final Path PATH = Path.of("work");

  private static final Path OVERLAY_WORK_PATH = Path.of("input-overlay");

  /** With three bytes for each character, a path in a layer then needs no alias. */
  private static final int MAX_SHARED_PATH_LENGTH = 1000;

  private static final int MAX_CONCURRENT_LAYER_COUNT = 4;
  private static final int MAX_REUSED_PARENT_COUNT = 8;
  private static final int MAX_REUSED_PATH_LENGTH = 1000;

  private final BlobStore store;
  private final BlobFetcher fetcher;
  private final InputSpace.Share inputSpace;
  private final InputMemory inputMemory;

  private final Path directory;
  private final Path overlayWorkDirectory;
  private final PathAliases aliases;
  private final LayerCache layerCache;

  /** Present if large inputs are shared: the run for which their layers are checked. */
  private final Optional<String> sharingRun;

  /** By the path of their input. */
  private final Map<String, Layer> layers = new ConcurrentHashMap<>();

  private final Set<WorkerAddress> sharedInputHolders = new LinkedHashSet<>();
  private Optional<InputOverlay> overlay = Optional.empty();

  private List<FileEntry> inputEntries = List.of();
  private List<String> nestedOutputs = List.of();

  /** The size of the inputs' listings, as far as it is known, for which memory is requested. */
  private long listingBytes = InputMemory.FREE_LISTING_BYTES;

  /** The space for which a held attempt waits, once it has released its memory. */
  private OptionalLong awaitedBytes = OptionalLong.empty();

  private boolean hasInputs;

  PrivateDirectory(
      Path scratchDirectory,
      WorkerStorage storage,
      InputSpace.Share inputSpace,
      Optional<String> sharingRun) {
    this.sharingRun = sharingRun;
    this.layerCache = storage.getLayers();
    this.overlayWorkDirectory = scratchDirectory.resolve(OVERLAY_WORK_PATH);
    this.store = storage.getStore();
    this.fetcher = storage.getFetcher();
    this.inputSpace = inputSpace;
    this.inputMemory = storage.getInputMemory();

    this.directory = scratchDirectory.resolve(PATH);
    this.aliases = PathAliases.createLinksIn(scratchDirectory.resolve("aliases"));
  }

  /** Writes the inputs of {@code specification}, and creates the parents of {@code outputs}. */
  void prepareFiles(AttemptSpecification specification, List<String> outputs)
      throws IOException, InterruptedException {
    TreeWriter writer = new TreeWriter(directory, aliases);
    hasInputs = specification.getInputsCount() == 0;
    while (!hasInputs) {
      try (var _ = inputMemory.acquirePermit(listingBytes);
          Reservation reservation = store.createReservation()) {
        reservation.readBlobs(() -> tryPrepareInputs(specification, outputs, reservation, writer));
      }
      if (awaitedBytes.isPresent()) {
        inputSpace.acquireSpace(awaitedBytes.getAsLong()).close();
        awaitedBytes = OptionalLong.empty();
      }
    }
    nestedOutputs = specification.getNestedOutputsList();
    for (String output : listRequiredPaths(outputs)) {
      writer.createParents(output);
    }
    if (!layers.isEmpty()) {
      prepareOverlay(listRequiredPaths(outputs));
    }
  }

  private void prepareOverlay(List<String> outputs) throws IOException {
    Files.createDirectory(overlayWorkDirectory);
    overlay = Optional.of(new InputOverlay(directory, List.copyOf(layers.values()), aliases));
    for (String path :
        Stream.concat(inputEntries.stream().map(FileEntry::getPath), outputs.stream()).toList()) {
      if (layers.keySet().stream()
          .anyMatch(shared -> !shared.equals(path) && FileTrees.isWithin(path, shared))) {
        overlay.orElseThrow().copyParentModes(path);
      }
    }
  }

  /** Returns the overlay that shows the shared inputs, if there are any. */
  Optional<OverlayMount> findMount() {
    return overlay.map(present -> present.describeMount(overlayWorkDirectory));
  }

  /** Returns whether the overlay has a directory, which only root can rename as it is. */
  boolean hasSharedDirectory() {
    return inputEntries.stream()
        .anyMatch(
            input ->
                layers.containsKey(input.getPath())
                    && (input.hasDirectory() || input.getPath().contains("/")));
  }

  void releaseLayers() {
    layers.values().forEach(layerCache::releaseLayer);
    layers.clear();
  }

  WorkflowObserver createObserver() {
    return new WorkflowObserver(inputEntries, this::copyListing);
  }

  /** The store need not have kept the listings of an input whose layer an earlier attempt wrote. */
  private void copyListing(Digest digest, OutputStream output) throws IOException {
    try (Reservation reservation = store.createReservation()) {
      fetcher.fetchBlobs(Map.of(digest, List.copyOf(sharedInputHolders)), reservation);
      store.copyBlob(digest, output);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the fetch of a listing was interrupted");
    }
  }

  /** Successive tasks mostly write to the same few directories, which are worth reusing. */
  static Set<Path> listOutputParents(List<String> outputs) {
    return outputs.stream()
        .limit(MAX_REUSED_PARENT_COUNT)
        .filter(output -> output.length() <= MAX_REUSED_PATH_LENGTH)
        .map(output -> PATH.resolve(output).normalize().resolveSibling(""))
        .filter(parent -> parent.startsWith(PATH))
        .collect(Collectors.toSet());
  }

  private List<String> listRequiredPaths(List<String> outputs) {
    return Stream.concat(outputs.stream(), nestedOutputs.stream()).toList();
  }

  void checkOutputs(List<String> outermostOutputs) throws IOException {
    List<String> outputs = listRequiredPaths(outermostOutputs);

    if (overlay.isPresent()) {
      overlay.get().copyUpOutputs(outermostOutputs);
    }
    Map<Path, Boolean> isRealByParent = new HashMap<>();
    for (String output : outputs) {
      Path file = directory.resolve(output);
      if (!Files.exists(aliases.shortenPath(file), NOFOLLOW_LINKS) || isDeleted(file)) {
        throw new InvalidTreeException("the command did not create its output \"" + output + "\"");
      }
      // The worker would resolve the link outside the sandbox, where its own files are not hidden.
      Path parent = file.resolveSibling("");
      if (!isRealByParent.containsKey(parent)) {
        isRealByParent.put(parent, isRealDirectory(parent));
      }
      if (!isRealByParent.getOrDefault(parent, false)
          && !parent.toRealPath().startsWith(directory.toRealPath())) {
        throw new InvalidTreeException(
            "output \""
                + output
                + "\" is behind a symbolic link that leaves the working directory");
      }
    }
  }

  /** Returns whether {@code path} is a directory with no symbolic link on its way from this one. */
  private boolean isRealDirectory(Path path) throws IOException {
    return Files.isDirectory(aliases.shortenPath(path), NOFOLLOW_LINKS)
        && (path.equals(directory) || isRealDirectory(path.resolveSibling("")));
  }

  Optional<ResultSaver.OutputCollector> findOutputs(List<String> outputs, boolean succeeded) {
    return succeeded && !outputs.isEmpty()
        ? Optional.of(sink -> collectOutputs(outputs, sink))
        : Optional.empty();
  }

  long estimateOutputBytes(List<String> outputs) {
    return outputs.stream().mapToLong(output -> directory.resolve(output).toFile().length()).sum();
  }

  private List<FileEntry> collectOutputs(List<String> outputs, BlobSink sink) throws IOException {
    // An engineer may have changed the files while a breakpoint held the attempt.
    checkOutputs(outputs);
    return new TreeScanner(sink, file -> !isDeleted(file), aliases).scanPaths(directory, outputs);
  }

  private boolean isDeleted(Path file) {
    return overlay.isPresent() && overlay.get().isDeleted(file);
  }

  /** Sets {@link #hasInputs}, or else what the next try needs. */
  private void tryPrepareInputs(
      AttemptSpecification specification,
      List<String> outputs,
      Reservation reservation,
      TreeWriter writer)
      throws IOException, InterruptedException {
    List<RemoteTree> inputs = new ArrayList<>();
    Map<Digest, List<WorkerAddress>> earlierConsumers = new HashMap<>();
    for (InputHandle handle : specification.getInputsList()) {
      if (handle.getEarlierConsumersCount() > 0) {
        earlierConsumers.put(
            handle.getEntry().getFile(),
            handle.getEarlierConsumersList().stream().map(specification::getWorkers).toList());
      }
      RemoteTree tree =
          new RemoteTree(
              handle.getEntry(),
              handle.getHoldersList().stream().map(specification::getWorkers).toList());
      inputs.add(
          handle.hasInnerPath() ? findSubtree(tree, handle.getInnerPath(), reservation) : tree);
    }
    inputEntries = inputs.stream().map(RemoteTree::entry).toList();
    Set<String> sharedPaths = acquireCachedLayers(inputs, outputs, reservation);
    inputs.removeIf(input -> layers.containsKey(input.entry().getPath()));
    long measuredBytes = fetcher.fetchListings(inputs, listingBytes, reservation);
    if (measuredBytes > listingBytes) {
      // Each level may be larger again, and doubling bounds the number of tries.
      listingBytes = Math.max(measuredBytes, 2 * listingBytes);
      return;
    }
    fetcher.fetchTrees(inputs, earlierConsumers, reservation);
    writeInputs(inputs.stream().map(RemoteTree::entry).toList(), sharedPaths, writer);
  }

  /** Returns the paths of all inputs that should be shared, whether they have a layer or not. */
  private Set<String> acquireCachedLayers(
      List<RemoteTree> inputs, List<String> outputs, Reservation reservation)
      throws IOException, InterruptedException {
    Set<String> sharedPaths = new HashSet<>();
    if (sharingRun.isEmpty()) {
      return sharedPaths;
    }
    for (RemoteTree input :
        new SharedInputSelector(fetcher, store, reservation).selectInputs(inputs, outputs)) {
      String path = input.entry().getPath();
      sharedPaths.add(path);
      sharedInputHolders.addAll(input.holders());
      if (!layers.containsKey(path)) {
        layerCache
            .tryAcquireInput(sharingRun.get(), input.entry())
            .ifPresent(layer -> layers.put(path, layer));
      }
    }
    return sharedPaths;
  }

  private void writeInputs(List<FileEntry> inputs, Set<String> sharedPaths, TreeWriter writer)
      throws IOException, InterruptedException {
    long copiedBytes = 0;
    List<FileEntry> sharedInputs = new ArrayList<>();
    List<FileEntry> privateInputs = new ArrayList<>();
    for (FileEntry input : inputs) {
      TreeSize size = TreeSize.measureTree(input, store);
      copiedBytes += size.diskBytes();
      boolean isShared =
          sharedPaths.contains(input.getPath()) && size.maxPathLength() <= MAX_SHARED_PATH_LENGTH;
      (isShared ? sharedInputs : privateInputs).add(input);
    }
    Optional<SpaceClaim> acquired = inputSpace.acquireSpaceUnlessHeld(copiedBytes);
    if (acquired.isEmpty()) {
      awaitedBytes = OptionalLong.of(copiedBytes);
      return;
    }
    try (SpaceClaim claim = acquired.get()) {
      store.getSpace().evictBlobs(0);
      BlobSource blobs =
          (digest, output) -> {
            store.copyBlob(digest, output);
            claim.recordWrite(TreeSize.roundUpToBlocks(digest));
          };
      createLayers(sharedInputs, blobs);
      for (FileEntry input : privateInputs) {
        // Directories would merge, and an input replaces what a source directory has at its path.
        if (input.hasDirectory()) {
          writer.clearPath(input.getPath());
        }
        writer.writeTree(input, blobs);
      }
    }
    hasInputs = true;
  }

  private void createLayers(List<FileEntry> inputs, BlobSource blobs)
      throws IOException, InterruptedException {
    if (inputs.isEmpty()) {
      return;
    }
    ParallelTasks.runUntilFailure(
        inputs,
        MAX_CONCURRENT_LAYER_COUNT,
        input -> {
          try {
            layers.put(
                input.getPath(), layerCache.acquireInput(sharingRun.orElseThrow(), input, blobs));
          } catch (InterruptedException _) {
            throw new InterruptedIOException("the creation of a layer was interrupted");
          }
        });
  }

  /** Fetches only the directories on the way to {@code path}. */
  private RemoteTree findSubtree(RemoteTree root, String path, Reservation reservation)
      throws IOException, InterruptedException {
    FileEntry entry = root.entry();
    while (!entry.getPath().equals(path)) {
      if (entry.hasDirectory()) {
        fetcher.fetchBlobs(Map.of(entry.getDirectory(), root.holders()), reservation);
      }
      entry =
          FileTrees.findChildToward(entry, path, store)
              .orElseThrow(
                  () ->
                      new InvalidTreeException(
                          "input \"%s\" does not exist in the output \"%s\""
                              .formatted(path, root.entry().getPath())));
    }
    return new RemoteTree(entry, root.holders());
  }
}
