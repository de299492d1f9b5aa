package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.Epoch;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/**
 * One attempt's side of the task API: its channels, safepoints and variables. See {@link
 * AttemptPorts} for threading.
 *
 * <p>The endpoint answers the task only while its gate is open. The gate starts closed.
 */
public interface TaskEndpoint {
  /**
   * What an open gate lets through.
   *
   * @param epoch stamps sent messages; messages from a later epoch are withheld
   * @param watchedLabels safepoints to report before answering them, including calls that were
   *     already waiting, unless those have been reported before
   * @param stepping also report every safepoint called from now on, and a receive that blocks
   */
  record Gate(Epoch epoch, Set<String> watchedLabels, boolean stepping) {}

  /**
   * Sets where one channel is read. Nothing that was buffered from an earlier attempt of the sender
   * is delivered after this returns.
   */
  void updateSource(ChannelSource source);

  /** Learns the current attempt of a receiver. What earlier ones consumed is in flight again. */
  default void updateReceiver(AttemptId receiver) {}

  /** Records that the command is about to start, which later cuts show as executing. */
  default void markLaunched() {}

  /** Opens the gate, or changes the settings of an open one. */
  void openGate(Gate gate);

  /**
   * Closes the gate. After this returns no cooperative connect, receive or safepoint call is
   * answered and no receive timeout advances. Sends and variables are still read.
   */
  void closeGate();

  /**
   * Calls back once every cooperative connection is waiting for an answer behind the closed gate,
   * which is at once if there is none. Opening the gate may cancel the callback.
   */
  void awaitSafepoint(Runnable onSafepoint);

  /**
   * Records this attempt's part of the cut of {@code epoch}, and executes no further call until the
   * gate opens. The gate is closed and no process is executing. It may be called before the attempt
   * is prepared and after it has terminated.
   */
  void recordCut(Epoch epoch);

  /**
   * Adds to the acknowledgement of the recorded cut the senders from which the task has consumed a
   * message, the end of the stream or the expiry of a wait, and a copy of its part.
   */
  void describeCut(Acknowledgement.Builder acknowledgement, CopyBudget budget);

  /** Returns the published variables as JSON texts. */
  Map<String, String> getVariables();

  /**
   * Returns the total time spent waiting in receive behind an open gate, the current wait included.
   */
  long getReceiveWaitNanos();

  /**
   * Returns the time that the run's clock has not confirmed, up to the total time for which the
   * task has waited or polled for messages.
   */
  default long getUnconfirmedWaitNanos() {
    return 0;
  }

  /**
   * Starts the task's time, which the run's clock has to confirm before a timeout expires.
   *
   * @param roundInterval the regular time between two rounds of that clock
   * @param holdsWhenAhead whether a receive is held while the task is known to be ahead of that
   *     clock. It is always held while the rounds are overdue.
   */
  default void startClock(Duration roundInterval, boolean holdsWhenAhead) {}

  /** Marks the present, up to which the next {@link #endClockRound} confirms the task's time. */
  default void beginClockRound() {}

  /** Confirms at most {@code maxCreditNanos} of the time since the previous round. */
  default void endClockRound(long maxCreditNanos) {}

  /** Holds a waiting receive if the rounds are overdue. Must be called about once per round. */
  default void checkClock() {}

  /**
   * Returns whether the workers that serve the task's channels have been heard from since {@code
   * startNanos}, and with {@code needsPeer} also one of this worker's peers. Probes the others.
   */
  default boolean probeWorkers(long startNanos, boolean needsPeer) {
    return true;
  }

  default boolean isStoppedByDebugger() {
    return false;
  }

  /**
   * Closes the channels of a task whose success is saved but not committed, as the task itself
   * could have done. Returns whether it has closed any, which requires an open gate.
   */
  default boolean closeChannelsBeforeCommit() {
    return false;
  }

  /** Returns whether a sender has used {@link #closeChannelsBeforeCommit}. */
  default boolean hasSenderClosedBeforeCommit() {
    return false;
  }

  default ReplayEndpoint getReplayEndpoint() {
    return new ReplayEndpoint() {};
  }

  /** Gives each waiting receive its whole timeout again. */
  default void restartReceiveTimeouts() {}

  /** Returns whether the last receive that returned had reached its timeout. */
  boolean isPolling();

  /**
   * Prepares the kill of a disturbed attempt: from now on no connect, receive or safepoint call is
   * answered, and no message reaches a receiver. Returns whether the task is at a safepoint, where
   * its own counts equal those of a cut. Any thread may call it, repeatedly.
   */
  default boolean beginDiscard() {
    return true;
  }

  /** Returns whether the task has consumed from an attempt that has sent while it was disturbed. */
  default boolean hasConsumedDisturbedSender() {
    return false;
  }

  /** Events that no call asked for. */
  interface Listener {
    /**
     * Reports a safepoint call. It is answered once {@code release} has run and the gate is open.
     */
    void onSafepointCalled(String label, Runnable release);

    /** Reports that a receive has nothing to deliver during the step of {@code epoch}. */
    void onStepBlocked(Epoch epoch);

    /**
     * Reports that {@link #describeCut} has a new answer, since a peer has gained or lost a copy.
     */
    default void onCutCopyChanged() {}

    /** Reports the first receive that has timed out. */
    default void onWaitExpired() {}

    /** Reports a change in whether a call waits for the closed gate, or for the run's clock. */
    default void onCallHeld(boolean held) {}

    /** Reports that a timeout needs a round of the run's clock. */
    default void onClockRoundNeeded() {}

    /** Reports that a process has closed its connection before the reply to a call. */
    default void onCallAbandoned() {}

    /** Returns whether calls have to wait for the verdict on a stall of the worker. */
    default boolean mustPostponeCalls() {
      return false;
    }

    /** Returns whether the attempt is disturbed, and will be killed once no call is held. */
    default boolean isDiscardPending() {
      return false;
    }

    /** Returns whether the attempt is disturbed, even if it goes on for the debugger. */
    default boolean isDisturbed() {
      return false;
    }

    /** Reports a new attempt of a receiver, after this attempt has sent while it was disturbed. */
    default void onDisturbedReceiverReplaced() {}

    /** Returns false if the attempt is being killed, so that no receiver may see the call. */
    default boolean tryBeginSend() {
      return true;
    }
  }
}
