package dev.freezeframe.api.profile;

/** What has become of an attempt in a profile. */
public enum AttemptOutcome {
  RUNNING,
  SUCCEEDED,
  FAILED,
  /** It was ended or undone by a restart, a loss or the end of the run, or its result is stale. */
  SUPERSEDED,
  /** The result was up to date, cached or restored, so no worker was involved. */
  REUSED
}
