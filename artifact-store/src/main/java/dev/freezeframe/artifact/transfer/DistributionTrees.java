package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;

/**
 * Arranges the workers that request one blob at the same time in a tree below its holder. Each
 * worker forwards while it receives, so all finish in about {@link #FAN_OUT} times one transfer.
 * Thread-safe.
 */
final class DistributionTrees {
  static final int FAN_OUT = 2;

  /** Bounds a tree whose blob is in demand without interruption. */
  private static final int MAX_VACANCIES = 8192;

  private static final class Tree {
    /** A worker appears once for each further child that it can take, in breadth-first order. */
    final Queue<WorkerAddress> vacancies = new ArrayDeque<>();

    int directTransferCount;
  }

  private final Map<Digest, Tree> trees = new HashMap<>();

  /**
   * Adds {@code requester} to the blob's tree and returns its parent. If that is empty, the holder
   * serves it and then calls {@link #endDirectTransfer}.
   */
  synchronized Optional<WorkerAddress> assignParent(Digest digest, WorkerAddress requester) {
    Tree tree = trees.computeIfAbsent(digest, _ -> new Tree());
    // A worker whose parent failed asks again, and must not become its own parent.
    tree.vacancies.removeIf(vacancy -> vacancy.getWorker().equals(requester.getWorker()));
    Optional<WorkerAddress> parent =
        tree.directTransferCount < FAN_OUT
            ? Optional.empty()
            : Optional.ofNullable(tree.vacancies.poll());
    if (parent.isEmpty()) {
      tree.directTransferCount++;
    }
    if (tree.vacancies.size() < MAX_VACANCIES) {
      tree.vacancies.addAll(Collections.nCopies(FAN_OUT, requester));
    }
    return parent;
  }

  /** Counts a transfer that takes no children, unless the holder's fan-out is used up. */
  synchronized boolean tryBeginDirectTransfer(Digest digest) {
    Tree tree = trees.computeIfAbsent(digest, _ -> new Tree());
    if (tree.directTransferCount >= FAN_OUT) {
      return false;
    }
    tree.directTransferCount++;
    return true;
  }

  synchronized void endDirectTransfer(Digest digest) {
    trees.computeIfPresent(digest, (_, tree) -> --tree.directTransferCount == 0 ? null : tree);
  }
}
