package dev.freezeframe.api.run;

/** A free slot goes to a run only if no run of a higher priority can use it. */
public enum Priority {
  LOW,
  NORMAL,
  HIGH
}
