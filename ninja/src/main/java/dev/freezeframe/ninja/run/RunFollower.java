package dev.freezeframe.ninja.run;

import dev.freezeframe.api.run.RunStatus;
import java.util.function.Consumer;

/** Waits for the end of a run. */
public interface RunFollower {
  /** Returns the final status, and passes the earlier ones to {@code progressListener}. */
  RunStatus followRun(Consumer<RunStatus> progressListener);
}
