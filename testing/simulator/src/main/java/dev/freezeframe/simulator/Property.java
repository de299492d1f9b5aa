package dev.freezeframe.simulator;

import java.util.function.Supplier;

/** What a simulation checks. */
enum Property {
  P1_TRUTHFUL_FREEZE,
  P2_CONSISTENT_CUT,
  P3_MONOTONIC_EPOCHS,
  P4_EXACTLY_ONCE,
  P5_DURABLE_ARTIFACTS,
  P6_SUPERSEDED_OUTPUTS,
  REUSED_RESULTS_ARE_VALID,
  WRITES_ARE_ORDERED,
  DEPENDENCIES_ARE_KEPT,
  CAUSAL_ORDER,
  NO_FALSE_TIMEOUT,
  NO_UNRELATED_RERUN,
  ONE_SOURCE_VERSION,
  REPAIR_COMPLETES,
  COLLECTION_IS_EXACT,
  RETENTION_IS_FAIR,
  APPENDS_TAKE_EFFECT_ONCE,
  REPLICAS_AGREE,
  PROGRESS;

  /** Fails the simulation unless {@code condition} holds. */
  void check(boolean condition, Supplier<String> description) {
    if (!condition) {
      throw new AssertionError(name() + " violated: " + description.get());
    }
  }
}
