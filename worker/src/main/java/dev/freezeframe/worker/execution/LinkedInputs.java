package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.MissingBlobException;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FanIn;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.worker.linux.ReadLease;
import dev.freezeframe.worker.overlay.InputOverlay;
import dev.freezeframe.worker.sandbox.OverlayMount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Input files as hard links into the blob store. They form the lower layer of an overlay on the
 * working directory, so the kernel copies a file before a task can modify it. A write through any
 * other link would reach the task, so each file is verified and used under a {@link ReadLease}.
 */
final class LinkedInputs {
  /** Below this total, copying the inputs costs less than mounting an overlay. */
  private static final long MIN_TOTAL_BYTES = 8 << 20;

  private static final int COPIES_PER_PART = 64;
  private static final int THREAD_COUNT = Math.min(4, Runtime.getRuntime().availableProcessors());

  private record LeasedFile(String path, Digest digest, ReadLease lease) {}

  private final BlobStore store;
  private final Path workingDirectory;
  private final Path lowerDirectory;
  private final Path overlayWorkDirectory;
  private final TreeWriter lowerWriter;

  /** Evicting a blob that is linked would free no space. */
  private final Reservation linkedBlobs;

  private final Set<String> linkedPaths = new HashSet<>();
  private final List<LeasedFile> leasedFiles = new ArrayList<>();
  private boolean writerSeen;

  LinkedInputs(BlobStore store, Path workingDirectory) {
    this.store = store;
    this.workingDirectory = workingDirectory;
    this.lowerDirectory = workingDirectory.resolveSibling("inputs");
    this.overlayWorkDirectory = workingDirectory.resolveSibling("overlay");
    this.lowerWriter = new TreeWriter(lowerDirectory);
    this.linkedBlobs = store.createReservation();
  }

  /**
   * Returns the inputs to link. Directories are left out because they may hold more files than can
   * be leased, and files within outputs because outputs are read from the upper layer.
   */
  static Set<FileEntry> selectInputs(List<FileEntry> inputs, List<String> outputs) {
    Set<FileEntry> files =
        inputs.stream()
            .filter(FileEntry::hasFile)
            .filter(
                input ->
                    outputs.stream()
                        .noneMatch(output -> FileTrees.isWithin(input.getPath(), output)))
            .collect(Collectors.toSet());
    return files.stream().mapToLong(file -> file.getFile().getSizeBytes()).sum() >= MIN_TOTAL_BYTES
        ? files
        : Set.of();
  }

  /**
   * Links those of {@code linkable} that it can, and copies the other inputs with {@code writer}.
   */
  void linkOrCopyInputs(
      List<FileEntry> inputs, Set<FileEntry> linkable, BlobSource blobs, TreeWriter writer)
      throws IOException, InterruptedException {
    if (inputs.size() >= FanIn.MIN_HIGH_COUNT && areDisjoint(inputs)) {
      writeDisjointInputs(inputs, linkable, blobs, writer);
    } else {
      for (FileEntry input : inputs) {
        if (linkable.contains(input) && tryLinkFile(input)) {
          writer.clearPath(input.getPath());
        } else {
          writer.writeTree(input, blobs);
        }
      }
    }
    verifyFiles();
  }

  /** Returns whether no input replaces a part of another, so that their order does not matter. */
  private static boolean areDisjoint(List<FileEntry> inputs) {
    Set<String> paths = inputs.stream().map(FileEntry::getPath).collect(Collectors.toSet());
    for (String path : paths) {
      for (int length = path.indexOf('/'); length > 0; length = path.indexOf('/', length + 1)) {
        if (paths.contains(path.substring(0, length))) {
          return false;
        }
      }
    }
    return paths.size() == inputs.size();
  }

  /** One thread creates the links while the others copy. */
  private void writeDisjointInputs(
      List<FileEntry> inputs, Set<FileEntry> linkable, BlobSource blobs, TreeWriter writer)
      throws IOException, InterruptedException {
    Predicate<FileEntry> isLinkable =
        input -> !BlobStore.isSmall(input.getFile().getSizeBytes()) && linkable.contains(input);
    for (FileEntry input : inputs) {
      writer.createParents(input.getPath());
    }
    List<List<FileEntry>> parts =
        Stream.concat(
                Stream.of(inputs.stream().filter(isLinkable).toList()),
                inputs.stream()
                    .filter(isLinkable.negate())
                    .gather(Gatherers.windowFixed(COPIES_PER_PART)))
            .toList();
    ParallelTasks.runUntilFailure(
        parts,
        THREAD_COUNT,
        part -> {
          var partWriter = new TreeWriter(workingDirectory);
          for (FileEntry input : part) {
            if (!isLinkable.test(input) || !tryLinkFile(input)) {
              partWriter.writeTree(input, blobs);
            }
          }
        });
  }

  /** Returns whether {@code input} was linked. It must not be read before {@link #verifyFiles}. */
  private boolean tryLinkFile(FileEntry input) throws IOException {
    if (linkedPaths.isEmpty()) {
      Files.createDirectories(lowerDirectory);
      Files.createDirectories(overlayWorkDirectory);
    }
    Path file =
        linkedPaths.remove(input.getPath())
            ? lowerWriter.clearPath(input.getPath())
            : lowerWriter.createParents(input.getPath());
    if (!ReadLease.hasCapacity()
        || !store.tryLinkBlob(input.getFile(), file, input.getExecutable())) {
      return false;
    }
    Optional<ReadLease> lease = ReadLease.tryAcquire(file);
    if (lease.isEmpty()) {
      Files.delete(file);
      return false;
    }
    leasedFiles.add(new LeasedFile(input.getPath(), input.getFile(), lease.get()));
    linkedBlobs.addBlob(input.getFile());
    linkedPaths.add(input.getPath());
    return true;
  }

  /**
   * Verifies the leased files, largest first. The store may by now have other files of their blobs.
   */
  private void verifyFiles() throws IOException, InterruptedException {
    List<LeasedFile> largestFirst =
        leasedFiles.stream()
            .sorted(Comparator.comparingLong(file -> -file.digest().getSizeBytes()))
            .toList();
    ParallelTasks.runUntilFailure(
        largestFirst,
        THREAD_COUNT,
        file -> {
          if (!store.verifyFile(file.lease().getProcPath(), file.digest())) {
            throw new MissingBlobException(file.digest());
          }
        });
  }

  boolean hasLeases() {
    return !leasedFiles.isEmpty();
  }

  /** Returns whether a process has asked to write to a file while it was leased. */
  boolean hasWriter() {
    writerSeen |= leasedFiles.stream().anyMatch(file -> file.lease().isBroken());
    return writerSeen;
  }

  /** Lets writers proceed. The links go first, because {@code exec} can mount them again. */
  void unlinkFiles() throws IOException {
    try {
      deleteLinks();
    } finally {
      closeLeases();
    }
  }

  private void deleteLinks() throws IOException {
    for (LeasedFile file : leasedFiles) {
      Files.deleteIfExists(lowerDirectory.resolve(file.path()));
    }
  }

  private void closeLeases() {
    leasedFiles.forEach(file -> file.lease().close());
    leasedFiles.clear();
  }

  /** Returns the overlay to mount, if any file is linked. */
  List<OverlayMount> listMounts() {
    return linkedPaths.isEmpty()
        ? List.of()
        : List.of(
            new OverlayMount(
                List.of(lowerDirectory), workingDirectory, overlayWorkDirectory, workingDirectory));
  }

  /**
   * Makes sure that the outputs can be read from the working directory alone. They can contain
   * linked inputs through a renamed directory, or if {@code hasLinkedParent} through a symbolic
   * link.
   */
  void copyUpOutputs(boolean hasLinkedParent) throws IOException {
    InputOverlay overlay = new InputOverlay(workingDirectory, lowerDirectory);
    // Files in one directory have the same parents.
    if (linkedPaths.stream()
        .map(path -> Path.of(path).resolveSibling("file"))
        .distinct()
        .anyMatch(path -> hasLinkedParent || !overlay.hasOriginalParents(path))) {
      overlay.copyUpFiles();
      // Without its whiteout, a deleted input would be back when exec mounts the overlay again.
      deleteLinks();
      linkedPaths.clear();
    }
  }

  void releaseFiles() {
    closeLeases();
    linkedBlobs.close();
  }
}
