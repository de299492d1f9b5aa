package dev.freezeframe.task;

/** Where a pause may stop a task. */
public enum Safepoints {
  /** Anywhere. */
  PREEMPTIVE,
  /** Only inside {@code receive} or {@code safepoint}, so variables agree with channel counters. */
  COOPERATIVE
}
