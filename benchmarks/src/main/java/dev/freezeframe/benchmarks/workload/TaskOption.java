package dev.freezeframe.benchmarks.workload;

/** An integer option of the task program. Flags are set with the value 1. */
public enum TaskOption {
  /** The number of tasks in the workload. */
  TASK_COUNT,
  /** The interval between heartbeats. */
  HEARTBEAT_MS,
  /** The CPU time after which the task stops sending and finishes. */
  CPU_MS,
  /** The size of the data output, a multiple of 8. */
  OUTPUT_BYTES,
  /** The interval between messages, which go to the periodic channels in turn. */
  SEND_INTERVAL_US,
  /** The number of messages sent at the start on each periodic or echo channel. */
  INITIAL_MESSAGES,
  /** The messages are the same in each attempt. */
  REPEATS_MESSAGES,
  /** The maximum number of messages received per heartbeat. */
  RECEIVE_LIMIT,
  /** The mean interval between calls of the safepoint {@code trigger}. */
  SAFEPOINT_INTERVAL_MS,
  /** Flag: the task runs until it receives a stop message. */
  RUNS_UNTIL_STOP,
  /** Flag: the task receives, and exits only after the end of the stream. */
  RECEIVES,
  /** Flag: the task spins instead of sleeping. */
  BURNS_CPU,
  /** Flag: the task writes 64 KiB to a scratch file at each heartbeat. */
  WRITES_FILE
}
