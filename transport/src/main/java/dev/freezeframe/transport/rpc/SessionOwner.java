package dev.freezeframe.transport.rpc;

/** Decides how long a {@link ClientSession} lives, and what follows it. */
interface SessionOwner {
  /** Runs {@code check} later, unless idle sessions stay open. */
  void scheduleIdleCheck(Runnable check);

  /** Called when {@code session} accepts no further streams. */
  void removeSession(ClientSession session);
}
