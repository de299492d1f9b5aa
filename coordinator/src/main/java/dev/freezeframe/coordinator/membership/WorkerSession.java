package dev.freezeframe.coordinator.membership;

import dev.freezeframe.protocol.BatchId;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.RelayTarget;
import dev.freezeframe.protocol.WorkerId;

/**
 * A gapless exchange of frames between one leader and one worker incarnation.
 *
 * <p>It goes from OFFERED to JOINING with the worker's hello, and to ESTABLISHED when the
 * registration has committed. It ends by being replaced with a new offer.
 */
public final class WorkerSession {
  enum State {
    OFFERED,
    JOINING,
    ESTABLISHED,
    ENDED
  }

  private final WorkerId worker;
  private final long id;
  State state = State.OFFERED;
  Incarnation incarnation = Incarnation.getDefaultInstance();
  BatchId initialAppliedBatch = BatchId.getDefaultInstance();
  long sentSequence;
  long receivedSequence;
  boolean leaving;

  WorkerSession(WorkerId worker, long id) {
    this.worker = worker;
    this.id = id;
  }

  public WorkerId getWorker() {
    return worker;
  }

  long getId() {
    return id;
  }

  public Incarnation getIncarnation() {
    return incarnation;
  }

  /** Returns the last batch whose effect the worker had applied when it sent its hello. */
  public BatchId getInitialAppliedBatch() {
    return initialAppliedBatch;
  }

  public boolean isEstablished() {
    return state == State.ESTABLISHED;
  }

  /** Returns whether the worker has announced that it is about to exit. */
  public boolean isLeaving() {
    return leaving;
  }

  /** Addresses a relayed directive, which must not overtake the frames sent so far. */
  public RelayTarget createRelayTarget() {
    return RelayTarget.newBuilder()
        .setWorker(worker.value())
        .setSession(id)
        .setAfterSequence(sentSequence)
        .build();
  }
}
