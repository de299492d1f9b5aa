package dev.freezeframe.worker.execution;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.action.DigestCache;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.store.SpaceClaim;
import dev.freezeframe.artifact.transfer.BlobFetcher;
import dev.freezeframe.artifact.transfer.RemoteTree;
import dev.freezeframe.files.BlobSink;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.worker.observation.AccessRecorder;
import dev.freezeframe.worker.observation.WorkflowObserver;
import dev.freezeframe.worker.sandbox.OverlayMount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A directory with private copies of the declared inputs, from which the declared outputs are
 * taken.
 */
final class PrivateWorkspace extends Workspace {
  private static final int BLOCK_BYTES = 4096;
  private static final int MAX_REUSED_PARENT_COUNT = 8;

  private final BlobStore store;
  private final BlobFetcher fetcher;
  private final InputSpace.Share inputSpace;

  private final boolean supportsOverlays;
  private Optional<LinkedInputs> linkedInputs = Optional.empty();
  private List<FileEntry> inputEntries = List.of();
  private Optional<AccessRecorder> recorder = Optional.empty();

  PrivateWorkspace(WorkerStorage storage, InputSpace.Share inputSpace, boolean supportsOverlays) {
    super(storage.getScratchDirectories());
    this.store = storage.getStore();
    this.fetcher = storage.getFetcher();
    this.inputSpace = inputSpace;

    this.supportsOverlays = supportsOverlays;
  }

  @Override
  void prepareFiles(AttemptSpecification specification) throws IOException, InterruptedException {
    acquireDirectories(listOutputParents(specification.getOutputsList()));
    Path directory = resolveScratch(PRIVATE_DIRECTORY);
    linkedInputs = Optional.of(new LinkedInputs(store, directory));
    TreeWriter writer = new TreeWriter(directory);
    try (Reservation reservation = store.createReservation()) {
      reservation.readBlobs(
          () ->
              writeInputs(
                  fetchInputs(specification, reservation), specification.getOutputsList(), writer));
    }
    for (String output : specification.getOutputsList()) {
      writer.createParents(output);
    }
    if (specification.getObservesHostFiles()) {
      recorder = Optional.of(new AccessRecorder());
    }
  }

  @Override
  Optional<AccessRecorder> findRecorder() {
    return recorder;
  }

  /** Successive tasks mostly write to the same few directories, which are worth reusing. */
  private static Set<Path> listOutputParents(List<String> outputs) {
    return outputs.stream()
        .limit(MAX_REUSED_PARENT_COUNT)
        .map(output -> PRIVATE_DIRECTORY.resolve(output).normalize().resolveSibling(""))
        .filter(parent -> parent.startsWith(PRIVATE_DIRECTORY))
        .collect(Collectors.toSet());
  }

  @Override
  List<OverlayMount> listMounts() {
    return linkedInputs.orElseThrow().listMounts();
  }

  @Override
  void checkOutputs(List<String> outputs) throws IOException {
    Path directory = resolveScratch(PRIVATE_DIRECTORY);
    Map<Path, Boolean> isRealByParent = new HashMap<>();
    for (String output : outputs) {
      isRealByParent.computeIfAbsent(
          directory.resolve(output).resolveSibling(""),
          parent -> isRealDirectory(parent, directory));
    }
    linkedInputs.orElseThrow().copyUpOutputs(isRealByParent.containsValue(false));
    for (String output : outputs) {
      Path file = directory.resolve(output);
      if (!Files.exists(file, NOFOLLOW_LINKS)) {
        throw new InvalidTreeException("the command did not create its output \"" + output + "\"");
      }
      // The worker would resolve the link outside the sandbox, where its own files are not hidden.
      Path parent = file.resolveSibling("");
      if (!isRealByParent.getOrDefault(parent, false)
          && !parent.toRealPath().startsWith(directory.toRealPath())) {
        throw new InvalidTreeException(
            "output \""
                + output
                + "\" is behind a symbolic link that leaves the working directory");
      }
    }
  }

  /**
   * Returns whether {@code path} is a directory with no symbolic link on its way from {@code root}.
   */
  private static boolean isRealDirectory(Path path, Path root) {
    return Files.isDirectory(path, NOFOLLOW_LINKS)
        && (path.equals(root) || isRealDirectory(path.resolveSibling(""), root));
  }

  @Override
  Optional<ResultSaver.OutputCollector> findOutputs(List<String> outputs, boolean succeeded) {
    return succeeded && !outputs.isEmpty()
        ? Optional.of(sink -> collectOutputs(outputs, sink))
        : Optional.empty();
  }

  @Override
  long estimateOutputBytes(List<String> outputs) {
    return outputs.stream()
        .mapToLong(output -> resolveScratch(PRIVATE_DIRECTORY.resolve(output)).toFile().length())
        .sum();
  }

  private List<FileEntry> collectOutputs(List<String> outputs, BlobSink sink) throws IOException {
    // An engineer may have changed the files while a breakpoint held the attempt.
    checkOutputs(outputs);
    return new TreeScanner(sink).scanPaths(resolveScratch(PRIVATE_DIRECTORY), outputs);
  }

  @Override
  Optional<List<Observation>> collectObservations(
      AttemptSpecification specification, DigestCache digests) throws IOException {
    var observer = new WorkflowObserver(inputEntries, store);
    return recorder.isPresent()
        ? observer.observeInputsAndHost(recorder.get(), specification.getOutputsList(), digests)
        : Optional.of(observer.observeInputs());
  }

  @Override
  boolean hasInputLeases() {
    return linkedInputs.filter(LinkedInputs::hasLeases).isPresent();
  }

  @Override
  boolean hasInputWriter() {
    return linkedInputs.filter(LinkedInputs::hasWriter).isPresent();
  }

  @Override
  void removeLeasedInputs() throws IOException {
    if (linkedInputs.isPresent()) {
      linkedInputs.get().unlinkFiles();
    }
  }

  @Override
  void releaseInputs() {
    linkedInputs.ifPresent(LinkedInputs::releaseFiles);
  }

  private List<FileEntry> fetchInputs(AttemptSpecification specification, Reservation reservation)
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
    fetcher.fetchTrees(inputs, earlierConsumers, reservation);
    inputEntries = inputs.stream().map(RemoteTree::entry).toList();
    return inputEntries;
  }

  private void writeInputs(List<FileEntry> inputs, List<String> outputs, TreeWriter writer)
      throws IOException, InterruptedException {
    Set<FileEntry> linkable =
        supportsOverlays ? LinkedInputs.selectInputs(inputs, outputs) : Set.of();

    long copiedBytes = 0;
    for (FileEntry input : inputs) {
      if (!linkable.contains(input) || BlobStore.isSmall(input.getFile().getSizeBytes())) {
        copiedBytes += estimateCopyBytes(input);
      }
    }
    try (SpaceClaim claim = inputSpace.acquireSpace(copiedBytes)) {
      store.getSpace().evictBlobs(0);
      BlobSource blobs =
          (digest, output) -> {
            store.copyBlob(digest, output);
            claim.recordWrite(roundUpToBlocks(digest));
          };
      for (FileEntry input : inputs) {
        if (linkable.contains(input) && linkedInputs.orElseThrow().tryLinkFile(input)) {
          writer.clearPath(input.getPath());
        } else {
          writer.writeTree(input, blobs);
        }
      }
      linkedInputs.orElseThrow().verifyFiles();
    }
  }

  /** A directory counts with the size of its listing, which {@link TreeWriter} also reads. */
  private long estimateCopyBytes(FileEntry entry) throws IOException {
    if (!entry.hasDirectory()) {
      return roundUpToBlocks(entry.getFile());
    }
    long totalBytes = roundUpToBlocks(entry.getDirectory());
    for (FileEntry child : FileTrees.readEntries(entry, store)) {
      totalBytes += estimateCopyBytes(child);
    }
    return totalBytes;
  }

  private static long roundUpToBlocks(Digest blob) {
    return Math.ceilDiv(blob.getSizeBytes(), BLOCK_BYTES) * BLOCK_BYTES;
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
