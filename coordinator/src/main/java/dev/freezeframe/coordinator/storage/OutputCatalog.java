package dev.freezeframe.coordinator.storage;

import dev.freezeframe.protocol.OutputLocation;
import java.util.List;

/** What one {@link Download} needs from the leader's state. Refusals are unchecked exceptions. */
interface OutputCatalog {
  List<OutputLocation> locateOutputs() throws InterruptedException;

  /** A linearizable read, so it sees every restart that has been acknowledged. */
  void checkAttemptsCurrent() throws InterruptedException;
}
