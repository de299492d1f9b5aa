package dev.freezeframe.worker.disturbance;

/**
 * The properties of an attempt that decide which delays count.
 *
 * @param isObserved whether its system calls wait for the worker
 * @param countsShortStops whether stops of any length add up for a script that may read a clock and
 *     for successive sleeps, and disturb a call whose descriptor another thread can have replaced.
 *     That needs an attempt whose successors can defer pauses, or else the task might never finish.
 */
public record DelayPolicy(boolean isObserved, boolean countsShortStops) {}
