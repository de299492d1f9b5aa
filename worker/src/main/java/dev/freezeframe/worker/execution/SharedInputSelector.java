package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.transfer.BlobFetcher;
import dev.freezeframe.artifact.transfer.RemoteTree;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.WorkerAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the inputs of a workflow task for which a shared layer costs less than a private copy.
 */
record SharedInputSelector(BlobFetcher fetcher, BlobSource blobs, Reservation reservation) {
  /** Copying this much takes about as long as mounting and unmounting an overlay several times. */
  static final long MIN_SHARED_BYTES = 8 << 20;

  /** The listings of about 70 files. */
  static final long MIN_SHARED_LISTING_BYTES = 4 << 10;

  /** Each layer slows down the lookups in the directories that it has in common with the others. */
  private static final int MAX_LAYER_COUNT = 64;

  /**
   * Omits an input for which an overlay would show other files than copies in the order of {@code
   * inputs}, and one that is part of an output.
   */
  List<RemoteTree> selectInputs(List<RemoteTree> inputs, List<String> outputs)
      throws IOException, InterruptedException {
    List<RemoteTree> candidates =
        inputs.stream()
            .filter(
                input ->
                    input.entry().hasDirectory()
                        || input.entry().getFile().getSizeBytes() >= MIN_SHARED_BYTES)
            .sorted(Comparator.comparingLong(SharedInputSelector::estimateWeight).reversed())
            .limit(MAX_LAYER_COUNT)
            .filter(input -> isIndependent(input, inputs, outputs))
            .toList();
    // One request for the first level of all small directories.
    Map<Digest, List<WorkerAddress>> listings = new HashMap<>();
    for (RemoteTree input : candidates) {
      FileTrees.findBlob(input.entry())
          .filter(blob -> blob.getSizeBytes() <= MIN_SHARED_LISTING_BYTES)
          .ifPresent(blob -> listings.put(blob, input.holders()));
    }
    if (!listings.isEmpty()) {
      fetcher.fetchBlobs(listings, reservation);
    }
    List<RemoteTree> selected = new ArrayList<>();
    for (RemoteTree input : candidates) {
      if (fetcher.fetchListings(List.of(input), MIN_SHARED_LISTING_BYTES, reservation)
              > MIN_SHARED_LISTING_BYTES
          || TreeSize.measureTree(input.entry(), blobs).diskBytes() >= MIN_SHARED_BYTES) {
        selected.add(input);
      }
    }
    return selected;
  }

  /** A directory comes before the files, since its listing says little about its size. */
  private static long estimateWeight(RemoteTree input) {
    return input.entry().hasDirectory()
        ? Long.MAX_VALUE / 2 + input.entry().getDirectory().getSizeBytes()
        : input.entry().getFile().getSizeBytes();
  }

  /** A later file inside a directory replaces what that has at its path, in an overlay too. */
  private static boolean isIndependent(
      RemoteTree input, List<RemoteTree> inputs, List<String> outputs) {
    String path = input.entry().getPath();
    int index = inputs.indexOf(input);
    for (int otherIndex = 0; otherIndex < inputs.size(); otherIndex++) {
      FileEntry other = inputs.get(otherIndex).entry();
      if (otherIndex != index
          && (FileTrees.isWithin(path, other.getPath())
              || (FileTrees.isWithin(other.getPath(), path)
                  && (otherIndex < index || other.hasDirectory())))) {
        return false;
      }
    }
    return outputs.stream().noneMatch(output -> FileTrees.isWithin(path, output));
  }
}
