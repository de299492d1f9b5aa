package dev.freezeframe.worker.relay;

import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.RelayTarget;
import dev.freezeframe.protocol.RelayedDirective;
import dev.freezeframe.protocol.RelayedReports;
import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Forwards a directive to the workers that the leader has named, and their reports back. It keeps
 * no state that matters: the leader asks a late worker directly.
 */
public final class Relay {
  /**
   * How long a report waits for its siblings, to save the leader a frame for each. The workers of a
   * busy machine finish about this far apart.
   */
  private static final Duration MAX_GATHERING_DELAY = Duration.ofMillis(20);

  private record Child(String run, WorkerId worker) {}

  /** The other children are served before this worker stops its own tasks. */
  private final Comparator<RelayTarget> ownTargetLast;

  private final BiConsumer<WorkerId, CoordinatorFrame> children;
  private final Consumer<WorkerFrame> leader;
  private final CoalescedAction delayedForwarding;
  private final Set<Child> awaitedChildren = new HashSet<>();
  private final List<EpochReport> reports = new ArrayList<>();

  public Relay(
      WorkerId worker,
      ControlThread thread,
      BiConsumer<WorkerId, CoordinatorFrame> children,
      Consumer<WorkerFrame> leader) {
    this.ownTargetLast = Comparator.comparing(target -> target.getWorker().equals(worker.value()));
    this.children = children;
    this.leader = leader;
    this.delayedForwarding = new CoalescedAction(thread, MAX_GATHERING_DELAY, this::forwardReports);
  }

  public void forwardDirective(CoordinatorFrame frame) {
    RunDirective directive = frame.getRelayed().getDirective();
    // A child that never answered an earlier directive must not delay this one's reports.
    awaitedChildren.clear();
    for (RelayTarget target :
        frame.getRelayed().getTargetsList().stream().sorted(ownTargetLast).toList()) {
      WorkerId child = new WorkerId(target.getWorker());
      awaitedChildren.add(new Child(directive.getRun(), child));
      children.accept(
          child,
          frame.toBuilder()
              .setRelayed(RelayedDirective.newBuilder().setDirective(directive).addTargets(target))
              .build());
    }
  }

  public void onReport(EpochReport report) {
    reports.add(report);
    awaitedChildren.remove(new Child(report.getRun(), WorkerId.of(report.getWorker())));
    if (awaitedChildren.isEmpty()) {
      forwardReports();
    } else {
      delayedForwarding.request();
    }
  }

  private void forwardReports() {
    if (!reports.isEmpty()) {
      leader.accept(
          WorkerFrame.newBuilder()
              .setRelayed(RelayedReports.newBuilder().addAllReports(reports))
              .build());
      reports.clear();
    }
  }
}
