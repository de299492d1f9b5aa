package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.InputsDiscovered;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Has the {@link Revalidator} reach the verdicts that are due, and proposes them. */
final class RevalidationTracker implements StateListener {
  /** The first tasks can execute while the verdicts on the others are being reached. */
  private static final int MAX_TASKS_PER_REQUEST = 256;

  /** Each request would otherwise sort every task of a large run. */
  private static final int MAX_SORTED_TASKS = 16 * MAX_TASKS_PER_REQUEST;

  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final ClusterState cluster;
  private final Proposals proposals;
  private final ControlThread thread;
  private final Revalidator revalidator;
  private final CoalescedAction pass;
  private final ResultWaits waits;
  private final Set<Run> changedRuns = new LinkedHashSet<>();
  private final Set<Run> runsWithRequest = new HashSet<>();

  RevalidationTracker(
      ClusterState cluster, Proposals proposals, ControlThread thread, Revalidator revalidator) {
    this.cluster = cluster;
    this.proposals = proposals;
    this.thread = thread;
    this.revalidator = revalidator;
    this.pass = new CoalescedAction(thread, this::runPass);
    this.waits = new ResultWaits(cluster, thread, this::markChanged);
  }

  @Override
  public void onRunAdded(Run run) {
    markChanged(run);
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    waits.onHeaderChanged(run, previous);
    markChanged(run);
  }

  @Override
  public void onManyTasksChanged(Run run, BitSet tasks) {
    markChanged(run);
  }

  @Override
  public void onGraphChanged(Run run) {
    markChanged(run);
  }

  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    waits.onTaskChanged(run, task, previous);
    onReadinessChanged(run, task);
  }

  @Override
  public void onReadinessChanged(Run run, int task) {
    if (run.isVerdictDue(task)) {
      markChanged(run);
    }
  }

  private void markChanged(Run run) {
    if (!RunStates.isPaused(run.getHeader()) && !RunStates.isFinished(run.getHeader())) {
      changedRuns.add(run);
      pass.request();
    }
  }

  private void runPass() {
    List<Run> runs = List.copyOf(changedRuns);
    changedRuns.clear();
    runs.forEach(this::requestVerdicts);
  }

  private void requestVerdicts(Run run) {
    if (runsWithRequest.contains(run)) {
      return;
    }
    List<Integer> tasks =
        run.listTasksWithDueVerdict()
            .filter(task -> RunStates.mayAdvance(run.getHeader(), task))
            .filter(task -> !waits.isWaiting(run, task))
            .limit(MAX_SORTED_TASKS)
            .boxed()
            .sorted(Comparator.comparingLong(run.getGraph()::getPriority).reversed())
            .limit(MAX_TASKS_PER_REQUEST)
            .toList();
    if (!tasks.isEmpty()) {
      runsWithRequest.add(run);
      revalidator.reachVerdicts(
          new Revalidator.Request(run.createView(), tasks, cluster.getWorkers()),
          verdicts -> thread.execute(() -> proposeVerdicts(run, verdicts)));
    }
  }

  private void proposeVerdicts(Run run, List<Verdict> verdicts) {
    Runnable endRequest =
        () -> {
          runsWithRequest.remove(run);
          markChanged(run);
        };
    List<LogRecord.Builder> records = new ArrayList<>();
    InputsDiscovered.Builder discovered = InputsDiscovered.newBuilder();
    for (Verdict verdict : verdicts) {
      if (verdict.hasAddedInputs()) {
        discovered.addVerdicts(verdict);
      } else if (!verdict.hasIdenticalAttempt()
          || !waits.tryBeginWait(
              run, verdict.getAttempt().getTask(), verdict.getIdenticalAttempt())) {
        records.add(LogRecord.newBuilder().setVerdict(verdict));
      }
    }
    if (discovered.getVerdictsCount() > 0) {
      records.add(LogRecord.newBuilder().setInputsDiscovered(discovered));
    }
    if (records.isEmpty()) {
      thread.schedule(verdicts.isEmpty() ? RETRY_DELAY : Duration.ZERO, endRequest);
    }
    for (int index = 0; index < records.size(); index++) {
      proposals.propose(
          records.get(index).setRun(run.getId()),
          index == records.size() - 1 ? endRequest : () -> {});
    }
  }
}
