package dev.freezeframe.simulator;

/** What the tasks of a random workload compete for, besides one CPU slot each. */
enum Contention {
  NONE,
  /** The memory of two workers. */
  MEMORY,
  /** That memory, several CPUs and pool slots. Some receivers poll, and priorities are random. */
  ALL
}
