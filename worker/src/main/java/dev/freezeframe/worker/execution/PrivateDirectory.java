package dev.freezeframe.worker.execution;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.artifact.store.BlobStore;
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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A directory with private copies of the declared inputs, from which the declared outputs are
 * taken.
 */
final class PrivateDirectory {
  /** Relative to the scratch directory of the attempt. */
  static final Path PATH = Path.of("work");

  private static final int BLOCK_BYTES = 4096;
  private static final int MAX_REUSED_PARENT_COUNT = 8;
  private static final int MAX_REUSED_PATH_LENGTH = 1000;

  private final BlobStore store;
  private final BlobFetcher fetcher;
  private final InputSpace.Share inputSpace;
  private final InputMemory inputMemory;

  private final Path directory;
  private final PathAliases aliases;

  private List<FileEntry> inputEntries = List.of();
  private List<String> nestedOutputs = List.of();
  private boolean hasOptionalOutputs;

  /** The size of the inputs' listings, as far as it is known, for which memory is requested. */
  private long listingBytes = InputMemory.FREE_LISTING_BYTES;

  /** The space for which a held attempt waits, once it has released its memory. */
  private OptionalLong awaitedBytes = OptionalLong.empty();

  private boolean hasInputs;

  PrivateDirectory(Path scratchDirectory, WorkerStorage storage, InputSpace.Share inputSpace) {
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
        reservation.readBlobs(() -> tryPrepareInputs(specification, reservation, writer));
      }
      if (awaitedBytes.isPresent()) {
        inputSpace.acquireSpace(awaitedBytes.getAsLong()).close();
        awaitedBytes = OptionalLong.empty();
      }
    }
    nestedOutputs = specification.getNestedOutputsList();
    hasOptionalOutputs = specification.getIsRemoteAction();
    for (String output : listRequiredPaths(outputs)) {
      writer.createParents(output);
    }
  }

  WorkflowObserver createObserver() {
    return new WorkflowObserver(inputEntries, store);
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
    List<String> outputs = omitAbsentOutputs(listRequiredPaths(outermostOutputs));

    Map<Path, Boolean> isRealByParent = new HashMap<>();
    for (String output : outputs) {
      Path file = directory.resolve(output);
      if (!Files.exists(aliases.shortenPath(file), NOFOLLOW_LINKS)) {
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

  /** Returns {@code outputs} unchanged unless they are optional. */
  private List<String> omitAbsentOutputs(List<String> outputs) throws IOException {
    List<String> remaining = new ArrayList<>();
    for (String output : outputs) {
      if (!hasOptionalOutputs
          || Files.exists(aliases.shortenPath(directory.resolve(output)), NOFOLLOW_LINKS)) {
        remaining.add(output);
      }
    }
    return remaining;
  }

  /** Returns whether {@code path} is a directory with no symbolic link on its way from this one. */
  private boolean isRealDirectory(Path path) throws IOException {
    return Files.isDirectory(aliases.shortenPath(path), NOFOLLOW_LINKS)
        && (path.equals(directory) || isRealDirectory(path.resolveSibling("")));
  }

  Optional<ResultSaver.OutputCollector> findOutputs(List<String> outputs, boolean succeeded) {
    return (succeeded || hasOptionalOutputs) && !outputs.isEmpty()
        ? Optional.of(sink -> collectOutputs(outputs, sink))
        : Optional.empty();
  }

  long estimateOutputBytes(List<String> outputs) {
    return outputs.stream().mapToLong(output -> directory.resolve(output).toFile().length()).sum();
  }

  private List<FileEntry> collectOutputs(List<String> outputs, BlobSink sink) throws IOException {
    // An engineer may have changed the files while a breakpoint held the attempt.
    checkOutputs(outputs);
    return new TreeScanner(sink, _ -> true, aliases)
        .scanPaths(directory, omitAbsentOutputs(outputs));
  }

  /** Sets {@link #hasInputs}, or else what the next try needs. */
  private void tryPrepareInputs(
      AttemptSpecification specification, Reservation reservation, TreeWriter writer)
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
    long measuredBytes = fetcher.fetchListings(inputs, listingBytes, reservation);
    if (measuredBytes > listingBytes) {
      // Each level may be larger again, and doubling bounds the number of tries.
      listingBytes = Math.max(measuredBytes, 2 * listingBytes);
      return;
    }
    fetcher.fetchTrees(inputs, earlierConsumers, reservation);
    inputEntries = inputs.stream().map(RemoteTree::entry).toList();
    writeInputs(inputEntries, writer);
  }

  private void writeInputs(List<FileEntry> inputs, TreeWriter writer)
      throws IOException, InterruptedException {
    long copiedBytes = 0;
    for (FileEntry input : inputs) {
      copiedBytes += estimateCopyBytes(input);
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
            claim.recordWrite(roundUpToBlocks(digest));
          };
      for (FileEntry input : inputs) {
        // Directories would merge, and an input replaces what a source directory has at its path.
        if (input.hasDirectory()) {
          writer.clearPath(input.getPath());
        }
        writer.writeTree(input, blobs);
      }
    }
    hasInputs = true;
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
