package dev.freezeframe.workflow;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Refuses a channel whose receiver must succeed before its sender can start.
 *
 * <p>Only a feedback channel to a lower rank can be one, and most workflows have none. Their
 * receivers are tested 64 at a time, each as one bit that is propagated along dependencies.
 */
final class AncestorChannelCheck {
  private final PlanGraph graph;

  /** Maps the rank of a receiver to the ranks of its senders, in ascending order. */
  private final NavigableMap<Integer, List<Integer>> candidates = new TreeMap<>();

  private AncestorChannelCheck(PlanGraph graph) {
    this.graph = graph;
  }

  static void checkChannels(PlanGraph graph) {
    AncestorChannelCheck check = new AncestorChannelCheck(graph);
    check.collectCandidates();
    List<Map.Entry<Integer, List<Integer>>> receivers = List.copyOf(check.candidates.entrySet());
    for (int start = 0; start < receivers.size(); start += Long.SIZE) {
      check.checkBatch(receivers.subList(start, Math.min(start + Long.SIZE, receivers.size())));
    }
  }

  private void collectCandidates() {
    for (int rank = 0; rank < graph.getTasks().size(); rank++) {
      int sender = graph.getTaskAtRank(rank);
      for (int receiver : graph.getChannels().getSuccessors(sender)) {
        if (graph.getRank(receiver) < rank && graph.isFeedbackChannel(sender, receiver)) {
          candidates.computeIfAbsent(graph.getRank(receiver), _ -> new ArrayList<>()).add(rank);
        }
      }
    }
  }

  private void checkBatch(List<Map.Entry<Integer, List<Integer>>> batch) {
    int firstRank = batch.getFirst().getKey();
    int lastRank = batch.stream().mapToInt(entry -> entry.getValue().getLast()).max().orElseThrow();
    long[] ancestorBits = new long[lastRank - firstRank + 1];
    for (int bit = 0; bit < batch.size(); bit++) {
      ancestorBits[batch.get(bit).getKey() - firstRank] = 1L << bit;
    }
    propagateBits(ancestorBits, firstRank);
    for (int bit = 0; bit < batch.size(); bit++) {
      for (int senderRank : batch.get(bit).getValue()) {
        if ((ancestorBits[senderRank - firstRank] & (1L << bit)) != 0) {
          throw createError(senderRank, batch.get(bit).getKey());
        }
      }
    }
  }

  private void propagateBits(long[] ancestorBits, int firstRank) {
    for (int offset = 0; offset < ancestorBits.length; offset++) {
      int task = graph.getTaskAtRank(firstRank + offset);
      for (int dependency : graph.getDependencies().getSuccessors(task)) {
        if (graph.getRank(dependency) >= firstRank) {
          ancestorBits[offset] |= ancestorBits[graph.getRank(dependency) - firstRank];
        }
      }
    }
  }

  private InvalidTaskException createError(int senderRank, int receiverRank) {
    int sender = graph.getTaskAtRank(senderRank);
    String receiverName = graph.getTasks().get(graph.getTaskAtRank(receiverRank)).getName();
    return new InvalidTaskException(
        sender,
        graph.getTasks().get(sender).getName(),
        "sends_to",
        "channel to its own dependency ancestor "
            + Diagnostics.quoteValue(receiverName)
            + ", which finishes before this task starts");
  }
}
