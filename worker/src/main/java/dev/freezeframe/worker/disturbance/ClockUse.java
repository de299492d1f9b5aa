package dev.freezeframe.worker.disturbance;

/** What the code of a program shows about its use of clocks. */
sealed interface ClockUse {
  ClockUse NONE = new None();

  /** It reads no clock. */
  record None() implements ClockUse {}

  /** It may read a clock, or its code cannot be examined. */
  record Possible(String reason) implements ClockUse {}
}
