package dev.freezeframe.api.task;

/** What an unfinished task is waiting on. */
public enum WaitReason {
  DEPENDENCY,
  FAILED_DEPENDENCY,
  /** It has a result that comes back if its inputs turn out identical. */
  REVALIDATION,
  /** Its superseded attempt has not been reaped. */
  PREVIOUS_ATTEMPT,
  /** It is ready, but the run is paused. */
  RESUME,
  /** Every suitable worker is busy. */
  CAPACITY,
  /** No worker has the labels and the memory that it, or its cycle of channels, requires. */
  MATCHING_WORKER,
  POOL,
  /** Its worker is unreachable or has restarted. */
  WORKER,
  /** Its worker is fetching its inputs. */
  INPUTS,
  /** It is blocked in {@code receive}. */
  RECEIVE,
  BREAKPOINT,
  /** Its outputs are being written to two machines. */
  SAVE,
  /** Its outputs cannot be saved while only one machine is available. */
  SECOND_MACHINE
}
