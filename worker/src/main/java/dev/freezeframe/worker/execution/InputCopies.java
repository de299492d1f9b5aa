package dev.freezeframe.worker.execution;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.store.SpaceClaim;
import dev.freezeframe.artifact.transfer.BlobFetcher;
import dev.freezeframe.artifact.transfer.RemoteTree;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.files.PathAliases;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.worker.observation.WorkflowObserver;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;

/**
 * An attempt's private copies of its declared inputs. Each comes from the {@link InputPool} or is
 * written from the store. Methods block.
 */
final class InputCopies {
  private static final int BLOCK_BYTES = 4096;

  /** Half of the carrier threads, so that the attempts that have their inputs can proceed. */
  private static final int MAX_WRITER_COUNT =
      Math.min(4, Runtime.getRuntime().availableProcessors());

  /** An input whose copy can go to the pool. */
  private record PooledInput(RemoteTree source, InputPool.Copy copy) {
    String getPath() {
      return source.entry().getPath();
    }
  }

  private final Path directory;
  private final PathAliases aliases;
  private final BlobStore store;
  private final BlobFetcher fetcher;
  private final InputPool pool;
  private final InputSpace.Share inputSpace;
  private final InputMemory inputMemory;
  private final OptionalLong writebackErrorCount;

  private final List<PooledInput> pooledInputs = new ArrayList<>();
  private final List<RemoteTree> releasedInputs = new ArrayList<>();
  private final Set<String> hotPaths = new HashSet<>();

  /** The holders of the inputs that were not fetched, because the pool had a copy. */
  private final Set<WorkerAddress> reusedInputHolders = new LinkedHashSet<>();

  private List<FileEntry> inputEntries = List.of();

  /** The size of the inputs' listings, as far as it is known, for which memory is requested. */
  private long listingBytes = InputMemory.FREE_LISTING_BYTES;

  /** The space for which a held attempt waits, once it has released its memory. */
  private OptionalLong awaitedBytes = OptionalLong.empty();

  private boolean hasInputs;

  /** Without a {@code writebackErrorCount}, it does not use the pool. */
  InputCopies(
      Path directory,
      PathAliases aliases,
      WorkerStorage storage,
      InputSpace.Share inputSpace,
      OptionalLong writebackErrorCount) {
    this.directory = directory;
    this.aliases = aliases;
    this.store = storage.getStore();
    this.fetcher = storage.getFetcher();
    this.pool = storage.getInputPool();
    this.inputSpace = inputSpace;
    this.inputMemory = storage.getInputMemory();
    this.writebackErrorCount = writebackErrorCount;
  }

  void writeInputs(AttemptSpecification specification, TreeWriter writer)
      throws IOException, InterruptedException {
    hasInputs = specification.getInputsCount() == 0;
    while (!hasInputs) {
      try (var _ = inputMemory.acquirePermit(listingBytes);
          Reservation reservation = store.createReservation()) {
        reservation.readBlobs(() -> tryWriteInputs(specification, reservation, writer));
      }
      if (awaitedBytes.isPresent()) {
        inputSpace.acquireSpace(awaitedBytes.getAsLong()).close();
        awaitedBytes = OptionalLong.empty();
      }
    }
  }

  /** Sets {@link #hasInputs}, or else what the next try needs. */
  private void tryWriteInputs(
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
      if (handle.getIsHot()) {
        hotPaths.add(inputs.getLast().entry().getPath());
      }
    }
    inputEntries = inputs.stream().map(RemoteTree::entry).toList();
    Map<Integer, InputPool.Copy> copiesByIndex = new HashMap<>();
    try {
      List<RemoteTree> missingInputs = new ArrayList<>();
      for (int index = 0; index < inputs.size(); index++) {
        Optional<InputPool.Key> key = findKey(inputs.get(index));
        Optional<InputPool.Copy> copy =
            key.isPresent() ? pool.acquireCopy(key.get()) : Optional.empty();
        if (copy.isPresent()) {
          copiesByIndex.put(index, copy.get());
        } else {
          missingInputs.add(inputs.get(index));
        }
      }
      long measuredBytes = fetcher.fetchListings(missingInputs, listingBytes, reservation);
      if (measuredBytes > listingBytes) {
        // Each level may be larger again, and doubling bounds the number of tries.
        listingBytes = Math.max(measuredBytes, 2 * listingBytes);
        return;
      }
      fetcher.fetchTrees(missingInputs, earlierConsumers, reservation);
      tryWriteFetchedInputs(inputs, copiesByIndex, writer);
    } finally {
      for (InputPool.Copy unused : copiesByIndex.values()) {
        if (!pool.tryReleaseCopy(unused, unused.idlePath())) {
          pool.discardCopy(unused);
        }
      }
    }
  }

  /** Removes from {@code copiesByIndex} the copies that it has moved. */
  private void tryWriteFetchedInputs(
      List<RemoteTree> inputs, Map<Integer, InputPool.Copy> copiesByIndex, TreeWriter writer)
      throws IOException, InterruptedException {
    long[] copyBytes = new long[inputs.size()];
    long totalCopyBytes = 0;
    for (int index = 0; index < inputs.size(); index++) {
      if (!copiesByIndex.containsKey(index)) {
        copyBytes[index] = estimateCopyBytes(inputs.get(index).entry());
        totalCopyBytes += copyBytes[index];
      }
    }
    Optional<SpaceClaim> acquired = inputSpace.acquireSpaceUnlessHeld(totalCopyBytes);
    if (acquired.isEmpty()) {
      awaitedBytes = OptionalLong.of(totalCopyBytes);
      return;
    }
    try (SpaceClaim claim = acquired.get()) {
      store.getSpace().evictBlobs(0);
      BlobSource blobs =
          (digest, output) -> {
            store.copyBlob(digest, output);
            claim.recordWrite(roundUpToBlocks(digest));
          };
      for (int index = 0; index < inputs.size(); index++) {
        RemoteTree input = inputs.get(index);
        if (copiesByIndex.containsKey(index)) {
          Path root = writer.clearPath(input.entry().getPath());
          reuseCopy(input, requireNonNull(copiesByIndex.remove(index)), root);
        } else {
          writeCopy(input, copyBytes[index], blobs, writer);
        }
      }
    }
    hasInputs = true;
  }

  /** The watch begins before a later input is written, which can replace a part of this one. */
  private void writeCopy(RemoteTree input, long copyBytes, BlobSource blobs, TreeWriter writer)
      throws IOException, InterruptedException {
    FileEntry entry = input.entry();
    Optional<InputPool.Key> key = findKey(input);
    // Directories would merge, and an input replaces what a source directory has at its path.
    if (key.isPresent() && copyBytes >= InputPool.MIN_COPY_BYTES) {
      if (hotPaths.contains(entry.getPath())) {
        pool.markHot(key.get());
      }
      pool.acquireOrWriteCopy(
              key.get(),
              writer.clearPath(entry.getPath()),
              copyBytes,
              store,
              () -> writeTreeInParallel(entry, blobs, writer))
          .ifPresent(copy -> pooledInputs.add(new PooledInput(input, copy)));
    } else {
      if (entry.hasDirectory()) {
        writer.clearPath(entry.getPath());
      }
      writer.writeTree(entry, blobs);
    }
  }

  /** Each thread gets whole directories, because the kernel serializes the changes to one. */
  private void writeTreeInParallel(FileEntry root, BlobSource blobs, TreeWriter writer)
      throws IOException, InterruptedException {
    writer.writeEntry(root, blobs);
    List<FileEntry> directories = root.hasDirectory() ? List.of(root) : List.of();
    while (!directories.isEmpty()) {
      Queue<FileEntry> subdirectories = new ConcurrentLinkedQueue<>();
      ParallelTasks.runUntilFailure(
          directories,
          MAX_WRITER_COUNT,
          parent -> {
            var childWriter = new TreeWriter(directory, aliases);
            for (FileEntry child : FileTrees.listChildren(parent, blobs)) {
              childWriter.writeEntry(child, blobs);
              if (child.hasDirectory()) {
                subdirectories.add(child);
              }
            }
          });
      directories = List.copyOf(subdirectories);
    }
  }

  private void reuseCopy(RemoteTree input, InputPool.Copy copy, Path root) throws IOException {
    pool.moveCopy(copy, root);
    pooledInputs.add(new PooledInput(input, copy));
    reusedInputHolders.addAll(input.holders());
    inputSpace.addExistingBytes(copy.diskBytes());
  }

  private Optional<InputPool.Key> findKey(RemoteTree input) {
    return writebackErrorCount.isPresent() && InputPool.mayHaveCopy(input.entry())
        ? Optional.of(new InputPool.Key(input.entry(), writebackErrorCount.getAsLong()))
        : Optional.empty();
  }

  /**
   * Gives the pool each copy whose path {@code selector} accepts and that is exactly as it was
   * written, so that {@link #restoreReleasedCopies} can replace it. No process may use them.
   */
  void releaseUnchangedCopies(Predicate<String> selector) {
    for (PooledInput input : List.copyOf(pooledInputs)) {
      Path root = directory.resolve(input.getPath());
      if (selector.test(input.getPath())
          && input.copy().files().isUnchanged(root)
          && pool.tryReleaseCopy(input.copy(), root)) {
        pooledInputs.remove(input);
        releasedInputs.add(input.source());
      }
    }
  }

  /** Writes the inputs that {@link #releaseUnchangedCopies} has removed again. */
  void restoreReleasedCopies() throws IOException, InterruptedException {
    if (releasedInputs.isEmpty()) {
      return;
    }
    try (Reservation reservation = store.createReservation()) {
      fetcher.fetchTrees(releasedInputs, reservation);
      var writer = new TreeWriter(directory, aliases);
      for (RemoteTree input : releasedInputs) {
        writer.writeTree(input.entry(), store);
      }
    }
    releasedInputs.clear();
  }

  /** Offers the pool each copy whose path {@code selector} accepts, and discards the rest. */
  void releaseAllCopies(Predicate<String> selector) {
    // An inner copy would be deleted as an addition to the outer one, which precedes it.
    for (PooledInput input : pooledInputs.reversed()) {
      if (!selector.test(input.getPath())
          || !pool.tryReleaseCopy(input.copy(), directory.resolve(input.getPath()))) {
        pool.discardCopy(input.copy());
      }
    }
    pooledInputs.clear();
  }

  WorkflowObserver createObserver() {
    return new WorkflowObserver(inputEntries, this::copyListing);
  }

  /** The store need not have kept the listings of an input that an earlier attempt has written. */
  private void copyListing(Digest digest, OutputStream output) throws IOException {
    try (Reservation reservation = store.createReservation()) {
      if (!reusedInputHolders.isEmpty()) {
        fetcher.fetchBlobs(Map.of(digest, List.copyOf(reusedInputHolders)), reservation);
      }
      store.copyBlob(digest, output);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the fetch of a listing was interrupted");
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
