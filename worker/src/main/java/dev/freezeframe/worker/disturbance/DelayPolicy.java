package dev.freezeframe.worker.disturbance;

/**
 * The properties of an attempt that decide which delays count.
 *
 * @param isObserved whether its system calls wait for the worker
 * @param countsShortStops whether stops of any length add up for a script that may read a clock,
 *     and count as suspicions. That needs an attempt whose successors can defer pauses, or else the
 *     task might never finish.
 * @param countsSuspicions whether it is disturbed by what clock-free programs also do: successive
 *     sleeps, and a lone sleep that races other tasks. A task that cannot defer pauses finishes
 *     only if its later attempts do not count them.
 * @param suspectsDescriptors the same for a call whose descriptor another thread can have replaced,
 *     in a stop of any length
 * @param mayPrecedeReceiver whether it has channels, or a receiver can wait for its end, so that
 *     any of its sleeps can serve as the timeout of other tasks
 */
public record DelayPolicy(
    boolean isObserved,
    boolean countsShortStops,
    boolean countsSuspicions,
    boolean suspectsDescriptors,
    boolean mayPrecedeReceiver) {
  /** Counts suspicions, suspects descriptors if it counts short stops, and precedes no receiver. */
  public DelayPolicy(boolean isObserved, boolean countsShortStops) {
    this(
        isObserved,
        countsShortStops,
        /* countsSuspicions= */ true,
        /* suspectsDescriptors= */ countsShortStops,
        /* mayPrecedeReceiver= */ false);
  }
}
