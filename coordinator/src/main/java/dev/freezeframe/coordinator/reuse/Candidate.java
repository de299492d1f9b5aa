package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.Difference;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.List;

/** A result of another run, and what a {@link CandidateBatch} has learned about it. */
final class Candidate {
  final CacheLookup lookup;
  final String sourceRun;
  final AttemptResult result;

  /** It is from another checkout, and may depend on the path through the preprocessor. */
  final boolean needsProbe;

  /** Workers on distinct machines. */
  List<WorkerAddress> holders = List.of();

  List<Observation> hostObservations = List.of();

  /** The result with the bundle ID and the times that a hit has. */
  AttemptResult.Builder reused = AttemptResult.newBuilder();

  private boolean rejected;

  Candidate(CacheLookup lookup, String sourceRun, AttemptResult result, boolean needsProbe) {
    this.needsProbe = needsProbe;
    this.lookup = lookup;
    this.sourceRun = sourceRun;
    this.result = result;
  }

  boolean isRejected() {
    return rejected;
  }

  void markRejected(String reason) {
    rejected = true;
    lookup.recordUnusableResult("its result in run " + sourceRun + " cannot be reused: " + reason);
  }

  /** {@code location} is empty or says where the difference is, such as " on worker w1". */
  void markRejected(Difference difference, String location) {
    rejected = true;
    lookup.recordMiss(
        difference.describe() + location + " since run " + sourceRun,
        difference.recorded().getPath());
  }
}
