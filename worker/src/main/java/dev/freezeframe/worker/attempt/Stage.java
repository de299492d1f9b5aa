package dev.freezeframe.worker.attempt;

/**
 * The stages of an {@link Attempt}. They follow their order of declaration, except that a
 * termination skips to TERMINATED, a refused receipt goes from SAVED back to TERMINATED, and
 * DESTROYING can follow any stage.
 */
enum Stage {
  PREPARING,
  PREPARED,
  LAUNCHING,
  EXECUTING,
  TIMING_OUT,
  TERMINATED,
  SAVING,
  SAVED,
  RETAINED,
  DESTROYING,
  REAPED;

  boolean isLive() {
    return this != RETAINED && this != DESTROYING && this != REAPED;
  }

  boolean canEnter(Stage next) {
    return switch (next) {
      case PREPARING -> false;
      case PREPARED -> this == PREPARING;
      case LAUNCHING -> this == PREPARED;
      case EXECUTING -> this == LAUNCHING;
      case TIMING_OUT -> this == EXECUTING;
      case TERMINATED -> isLive();
      case SAVING -> this == TERMINATED;
      case SAVED -> this == SAVING;
      case RETAINED -> this == SAVED;
      case DESTROYING -> isLive() || this == RETAINED;
      case REAPED -> this == DESTROYING;
    };
  }

  FreezeControl.Processes getProcesses() {
    return switch (this) {
      case PREPARING, PREPARED -> FreezeControl.Processes.NOT_STARTED;
      case LAUNCHING -> FreezeControl.Processes.LAUNCHING;
      case EXECUTING, TIMING_OUT -> FreezeControl.Processes.PRESENT;
      case TERMINATED, SAVING, SAVED, RETAINED, DESTROYING, REAPED -> FreezeControl.Processes.GONE;
    };
  }

  PhaseClock.Phase getPhase(boolean commandStarted, boolean awaitsProducers) {
    return switch (this) {
      case PREPARING, LAUNCHING -> PhaseClock.Phase.INPUT;
      case PREPARED -> PhaseClock.Phase.SLOT_WAIT;
      case EXECUTING -> commandStarted ? PhaseClock.Phase.UNMEASURED : PhaseClock.Phase.INPUT;
      case TERMINATED, SAVING -> PhaseClock.Phase.SAVE;
      case SAVED -> awaitsProducers ? PhaseClock.Phase.SAVE : PhaseClock.Phase.UNMEASURED;
      case TIMING_OUT, RETAINED, DESTROYING, REAPED -> PhaseClock.Phase.UNMEASURED;
    };
  }
}
