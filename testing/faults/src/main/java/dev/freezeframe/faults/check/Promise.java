package dev.freezeframe.faults.check;

/** What a history is checked for. See docs/concepts/promises.md. */
public enum Promise {
  P1_TRUTHFUL_FREEZE,
  P2_CONSISTENT_CUT,
  P3_MONOTONIC_EPOCHS,
  P4_EXACTLY_ONCE,
  P5_DURABLE_ARTIFACTS,
  P6_SUPERSEDED_OUTPUTS,
  DRAIN,
  DELETION,
  PROGRESS
}
