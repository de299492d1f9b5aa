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
  private long listedEpoch;
  private List<TaskProcess> processes = List.of();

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
    CutPart part = endpoint.getLivePart();
    return part.toBuilder().addAllProcesses(listProcesses(part)).build();
  }

  /**
   * Returns the part of the current cut. Processes are listed at the first read, which keeps procfs
   * off the freeze's critical path, and every later read gets the same list.
   */
  synchronized Optional<CutPart> readRecordedPart() {
    Optional<CutPart> recorded = endpoint.getRecordedPart();
    if (recorded.isEmpty()) {
      return recorded;
    }
    if (listedEpoch != recorded.get().getEpoch()) {
      listedEpoch = recorded.get().getEpoch();
      processes = listProcesses(recorded.get());
    }
    // A resume during the listing may have changed the processes.
    return endpoint
        .getCutRecorder()
        .findRecordedPart()
        .filter(part -> part.epoch().value() == listedEpoch)
        .map(_ -> recorded.get().toBuilder().addAllProcesses(processes).build());
  }

  private List<TaskProcess> listProcesses(CutPart part) {
    return part.getStage() != CutPart.Stage.EXECUTING
        ? List.of()
        : processLister.get().stream()
            .map(
                process ->
                    TaskProcess.newBuilder()
                        .setPid(process.pid())
                        .setParentPid(process.parentPid())
                        .setState(String.valueOf(process.state()))
                        .setCommandLine(process.commandLine())
                        .build())
            .toList();
  }
}
