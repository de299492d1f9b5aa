package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.Registers;

/** What a stop has done to the system call of a thread. */
sealed interface CallOutcome {
  CallOutcome UNAFFECTED = new Unaffected();

  /** The call restarts, or returns what it would have returned without the stop. */
  record Unaffected() implements CallOutcome {}

  /** The call has failed with {@code EINTR} and had no effect, so it can be restarted. */
  record Restartable() implements CallOutcome {}

  /** The call has transferred a part of its bytes, and {@code remainder} transfers further ones. */
  record Shortened(String callName, Registers remainder) implements CallOutcome {}

  /** The call may return something else than it would have without the stop. */
  record Interrupted(String callName) implements CallOutcome {}
}
