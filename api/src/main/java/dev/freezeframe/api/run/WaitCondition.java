package dev.freezeframe.api.run;

/** What a wait is for. The end of the run ends every wait. */
public enum WaitCondition {
  FROZEN,
  FINISHED;

  public boolean endsWait(RunState state) {
    return state.isFinished() || (this == FROZEN && state == RunState.FROZEN);
  }
}
