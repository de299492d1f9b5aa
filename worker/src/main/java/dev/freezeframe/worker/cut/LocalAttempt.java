package dev.freezeframe.worker.cut;

import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.TaskProcess;
import dev.freezeframe.worker.channel.endpoint.Endpoint;
import dev.freezeframe.worker.sandbox.SandboxProcess;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Completes the parts of one of this worker's attempts with its process list. Thread-safe. */
public final class LocalAttempt {
  private final Endpoint endpoint;
  private volatile Supplier<List<SandboxProcess>> processLister = List::of;
  private Optional<CutPart> completedPart = Optional.empty();

  LocalAttempt(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  public void setProcessLister(Supplier<List<SandboxProcess>> lister) {
    processLister = lister;
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  CutPart readLivePart() {
    return addProcesses(endpoint.getLivePart());
  }

  /**
   * Returns the part of the current cut. Processes are listed at the first read, which keeps procfs
   * off the freeze's critical path, and every later read gets the same list.
   */
  synchronized Optional<CutPart> readRecordedPart() {
    Optional<CutPart> recorded = endpoint.getRecordedPart();
    if (!hasSameEpoch(recorded, completedPart)) {
      completedPart = recorded.map(this::addProcesses);
    }
    // A resume during the listing may have changed the processes.
    return hasSameEpoch(endpoint.getRecordedPart(), completedPart)
        ? completedPart
        : Optional.empty();
  }

  private CutPart addProcesses(CutPart part) {
    CutPart.Builder builder = part.toBuilder();
    if (part.getStage() == CutPart.Stage.EXECUTING) {
      for (SandboxProcess process : processLister.get()) {
        builder.addProcesses(
            TaskProcess.newBuilder()
                .setPid(process.pid())
                .setParentPid(process.parentPid())
                .setState(String.valueOf(process.state()))
                .setCommandLine(process.commandLine()));
      }
    }
    return builder.build();
  }

  private static boolean hasSameEpoch(Optional<CutPart> first, Optional<CutPart> second) {
    return first.map(CutPart::getEpoch).equals(second.map(CutPart::getEpoch));
  }
}
