package dev.freezeframe.worker.execution;

import dev.freezeframe.worker.sandbox.Sandbox;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;

/** Tells a sandbox whether the worker holds any of its calls, for whatever reason. Thread-safe. */
final class HeldCalls {
  enum Reason {
    /** A call of the task API waits because of a pause. */
    PAUSE,
    /** A system call waits for the content of a file. */
    FETCH
  }

  private final Set<Reason> reasons = EnumSet.noneOf(Reason.class);
  private Optional<Sandbox> sandbox = Optional.empty();

  /** The command can make a call before its sandbox is known. */
  synchronized void setSandbox(Sandbox launched) {
    sandbox = Optional.of(launched);
    if (!reasons.isEmpty()) {
      launched.setCallHeld(true);
    }
  }

  synchronized void setHeld(Reason reason, boolean isHeld) {
    if (isHeld ? reasons.add(reason) : reasons.remove(reason)) {
      sandbox.ifPresent(launched -> launched.setCallHeld(!reasons.isEmpty()));
    }
  }
}
