package dev.freezeframe.coordinator.restart;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.UnreapedAttempt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;

/** The one way in which an attempt is undone, whether by restart, retry, loss or cancellation. */
public final class Supersession {
  /** Bounds a task's state, and with it how many earlier attempts' logs can be read. */
  private static final int MAX_EARLIER_ATTEMPTS = 20;

  /** Knows that a live receiver has consumed nothing from a sender. */
  public interface Exemption {
    Exemption NONE = (_, _) -> false;

    boolean hasConsumedNothing(int sender, int receiver);
  }

  private Supersession() {}

  /** Returns the started tasks among {@code roots} and their transitive consumers. */
  public static BitSet computeClosure(Run run, Collection<Integer> roots, Exemption exemption) {
    BitSet closure = new BitSet();
    Deque<Integer> frontier = new ArrayDeque<>(roots);
    while (!frontier.isEmpty()) {
      int task = frontier.pop();
      if (closure.get(task) || run.getTask(task).getPhase() == TaskState.Phase.PENDING) {
        continue;
      }
      closure.set(task);
      for (int dependent : run.getGraph().getDependents(task)) {
        frontier.push(dependent);
      }
      for (int receiver : run.getGraph().getTask(task).getReceiversList()) {
        if (!exemption.hasConsumedNothing(task, receiver)) {
          frontier.push(receiver);
        }
      }
    }
    return closure;
  }

  /** Supersedes {@code roots} and everything that may have consumed from them. */
  public static void supersedeWithConsumers(
      Run run, Collection<Integer> roots, ClusterState cluster) {
    supersedeClosure(run, computeClosure(run, roots, Exemption.NONE), cluster);
  }

  static void supersedeClosure(Run run, BitSet closure, ClusterState cluster) {
    if (closure.isEmpty()) {
      return;
    }
    closure.stream().forEach(task -> replaceAttempt(run, task, cluster));
    RunHeader header = run.getHeader();
    run.setHeader(
        header.toBuilder()
            .setSupersessionCount(header.getSupersessionCount() + 1)
            .clearHits()
            .addAllHits(
                header.getHitsList().stream()
                    .filter(hit -> !closure.get(hit.getAttempt().getTask()))
                    .toList()));
  }

  /** Supersedes the attempts of those {@code workers} that have been fenced or restarted since. */
  public static void supersedeLostAttempts(
      Run run, Collection<String> workers, ClusterState cluster) {
    List<Integer> lostTasks = new ArrayList<>();
    for (String worker : workers) {
      run.getPlacements(worker)
          .forEach(
              (task, placement) -> {
                if (placement.disposition() == Assignment.Disposition.EXECUTE
                    && !cluster.isLive(placement.incarnation())) {
                  lostTasks.add(task);
                }
              });
    }
    supersedeWithConsumers(run, lostTasks, cluster);
  }

  /** Supersedes every attempt that is still assigned in a run that has ended. */
  public static void supersedeLiveAttempts(Run run, ClusterState cluster) {
    List<Integer> liveTasks =
        run.getPlacedTasks().stream()
            .filter(task -> run.getTask(task).getPhase() == TaskState.Phase.ASSIGNED)
            .toList();
    BitSet closure = computeClosure(run, liveTasks, Exemption.NONE);
    // A failed consumer loses its messages but stays failed, since it explains the end of the run.
    IntPredicate hasFailed = task -> run.getTask(task).getPhase() == TaskState.Phase.FAILED;
    run.getNotableTasks()
        .filter(hasFailed)
        .forEach(
            task -> {
              if (closure.get(task)) {
                closure.clear(task);
                run.updateAttempt(task, Supersession::removeOutputs);
              }
            });
    supersedeClosure(run, closure, cluster);
  }

  private static void replaceAttempt(Run run, int task, ClusterState cluster) {
    TaskState state = run.getTask(task);
    AttemptState attempt = state.getCurrent();
    TaskState.Builder next =
        state.toBuilder()
            .setPhase(TaskState.Phase.PENDING)
            .setCurrent(AttemptState.newBuilder().setNumber(attempt.getNumber() + 1))
            .addEarlier(removeOutputs(attempt.toBuilder().clearSandboxRetained()));
    if (next.getEarlierCount() > MAX_EARLIER_ATTEMPTS) {
      next.removeEarlier(0);
    }
    if (state.getPhase() == TaskState.Phase.ASSIGNED && cluster.isLive(attempt.getWorker())) {
      next.setUnreaped(
          UnreapedAttempt.newBuilder()
              .setNumber(attempt.getNumber())
              .setWorker(attempt.getWorker())
              .setEpoch(run.getHeader().getEpoch()));
    }
    run.setTask(task, next);
  }

  /** Drops every reference to the attempt's outputs and messages, so nothing can hand them out. */
  private static AttemptState.Builder removeOutputs(AttemptState.Builder attempt) {
    if (attempt.hasResult()) {
      Bundle.Builder bundle =
          attempt
              .getResultBuilder()
              .clearEndpoint()
              .getSavedBuilder()
              .getBundleBuilder()
              .clearEntries()
              .clearBlobs();
      if (attempt.getResult().hasLog()) {
        bundle.addBlobs(attempt.getResult().getLog());
      }
    }
    return attempt;
  }
}
