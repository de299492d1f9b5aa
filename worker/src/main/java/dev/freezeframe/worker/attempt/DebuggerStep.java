package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.Epoch;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A step in which a user's debugger decides when the task executes. The debugger's session and the
 * {@link Attempt} share this object. Thread-safe.
 *
 * <p>The session registers it, the leader then commits an ordinary step, and the attempt begins it.
 * Any other epoch and a lapsed lease revoke it. From its beginning until the session has closed it,
 * the attempt acknowledges no pause, because the debugger can continue a process.
 */
public final class DebuggerStep {
  private final Epoch epoch;
  private final CompletableFuture<Boolean> registered = new CompletableFuture<>();
  private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
  private final CompletableFuture<Boolean> revoked = new CompletableFuture<>();

  /** Present while the debugger wants the task to execute. It completes after the thaw. */
  private volatile Optional<CompletableFuture<Boolean>> continuation = Optional.empty();

  private volatile Runnable changeListener = () -> {};
  private volatile boolean closed;

  /** {@code epoch} is the one that the step will get. */
  public DebuggerStep(Epoch epoch) {
    this.epoch = epoch;
  }

  /** The result tells whether the attempt has accepted this step. */
  public CompletableFuture<Boolean> awaitRegistration(Duration timeout) {
    return awaitOutcome(
        registered.completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS));
  }

  /** The result tells whether the step has begun. If not, it never will. */
  public CompletableFuture<Boolean> awaitBeginning(Duration timeout) {
    return awaitOutcome(begun.completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS));
  }

  /** The result completes after the thaw, or with false if the step is revoked instead. */
  public CompletableFuture<Boolean> continueTask() {
    var thawed = new CompletableFuture<Boolean>();
    continuation = Optional.of(thawed);
    changeListener.run();
    return awaitOutcome(thawed);
  }

  public void stopTask() {
    continuation = Optional.empty();
    changeListener.run();
  }

  /** {@code listener} must not block. */
  public void addRevocationListener(Runnable listener) {
    var _ = revoked.thenRun(listener);
  }

  /** Asks the session to end. */
  public void revoke() {
    registered.complete(false);
    begun.complete(false);
    revoked.complete(true);
  }

  public boolean isRevoked() {
    return revoked.isDone();
  }

  /** Ends the step. The debugger must have exited, and the worker have taken back its processes. */
  public void close() {
    revoke();
    closed = true;
    changeListener.run();
  }

  private CompletableFuture<Boolean> awaitOutcome(CompletableFuture<Boolean> outcome) {
    return CompletableFuture.anyOf(outcome, revoked).thenApply(_ -> outcome.getNow(false));
  }

  Epoch getEpoch() {
    return epoch;
  }

  void register(Runnable listener) {
    changeListener = listener;
    registered.complete(true);
  }

  void begin() {
    begun.complete(true);
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns whether a debugger may have a process of the task. */
  boolean isOpen() {
    return begun.getNow(false) && !closed;
  }

  Optional<CompletableFuture<Boolean>> findContinuation() {
    return continuation.filter(_ -> !revoked.isDone());
  }
}
