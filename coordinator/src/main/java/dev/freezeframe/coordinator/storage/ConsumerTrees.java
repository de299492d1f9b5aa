package dev.freezeframe.coordinator.storage;

import dev.freezeframe.artifact.transfer.StripedDownload;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Arranges the consumers of each input file in a tree, in the order in which they ask for their
 * specifications, so that the holders need no connection to each of them. One worker per machine is
 * in a binary tree below the holders, and the machine's other workers are its children. For a large
 * file it has up to two further parents, so that one slow link does not limit a whole subtree. A
 * parent is always an earlier consumer, so there is no cycle. Thread-safe.
 */
final class ConsumerTrees {
  private static final int FAN_OUT = 2;

  /** A task with more inputs fetches the others from their holders, in batches. */
  private static final int MAX_INPUTS_PER_TASK = 16;

  /** Beyond this, all trees start again, which costs only a few more transfers from holders. */
  private static final int MAX_MEMBER_COUNT = 100_000;

  private static final class Tree {
    final List<WorkerAddress> members = new ArrayList<>();
    final Map<MachineId, Integer> indexByMachine = new HashMap<>();
  }

  /** Trees are per run, because the consumers of earlier runs may have evicted the file. */
  private record TreeKey(String run, Digest file) {}

  private final Map<TreeKey, Tree> trees = new HashMap<>();
  private int memberCount;

  /** Returns {@code specification} with the parents of {@code consumer} that are live. */
  AttemptSpecification addEarlierConsumers(
      AttemptSpecification specification,
      String run,
      WorkerAddress consumer,
      Predicate<WorkerAddress> isLive) {
    AttemptSpecification.Builder result = specification.toBuilder();
    for (int index = 0; index < Math.min(result.getInputsCount(), MAX_INPUTS_PER_TASK); index++) {
      InputHandle input = result.getInputs(index);
      if (!input.getEntry().hasFile()
          || input.getHoldersList().stream()
              .anyMatch(
                  holder -> result.getWorkers(holder).getMachine().equals(consumer.getMachine()))) {
        continue;
      }
      InputHandle.Builder handle = input.toBuilder();
      for (WorkerAddress parent :
          assignParents(new TreeKey(run, input.getEntry().getFile()), consumer)) {
        if (isLive.test(parent)) {
          result.setInputs(index, handle.addEarlierConsumers(result.getWorkersCount()));
          result.addWorkers(parent);
        }
      }
    }
    return result.build();
  }

  private synchronized List<WorkerAddress> assignParents(TreeKey key, WorkerAddress consumer) {
    if (memberCount == MAX_MEMBER_COUNT) {
      trees.clear();
      memberCount = 0;
    }
    Tree tree = trees.computeIfAbsent(key, _ -> new Tree());
    int index =
        tree.indexByMachine.computeIfAbsent(MachineId.of(consumer), _ -> tree.members.size());
    if (index == tree.members.size()) {
      tree.members.add(consumer);
      memberCount++;
    }
    if (!tree.members.get(index).getWorker().equals(consumer.getWorker())) {
      return List.of(tree.members.get(index));
    }
    if (index < FAN_OUT) {
      return List.of();
    }
    // The further parents are later members, many of which are leaves and would send nothing.
    return Stream.of(index / FAN_OUT - 1, index * 2 / 3, index * 5 / 6)
        .limit(key.file().getSizeBytes() < StripedDownload.MIN_BLOB_BYTES ? 1 : Long.MAX_VALUE)
        .distinct()
        .map(tree.members::get)
        .toList();
  }
}
