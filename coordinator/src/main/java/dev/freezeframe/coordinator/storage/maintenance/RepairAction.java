package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.List;

/** The next step toward two intact copies of a bundle on machines that are not drained. */
sealed interface RepairAction {
  /** Corrects the recorded holders, without moving data. */
  record UpdateHolders(List<Incarnation> added, List<Incarnation> removed)
      implements RepairAction {}

  /**
   * Asks the restarted {@code worker} whether its pin has the bundle's content, and then replaces
   * {@code holder} with its new incarnation, or removes it.
   */
  record ConfirmCopy(Incarnation holder, WorkerAddress worker) implements RepairAction {}

  /** Has {@code target} complete, verify and pin the bundle, and then records it as a holder. */
  record Replicate(WorkerAddress target, List<WorkerAddress> sources) implements RepairAction {}
}
