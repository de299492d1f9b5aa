package dev.freezeframe.worker.channel.endpoint;

/** The limits of the task API, as stated in docs/reference/task-protocol.md. */
public final class TaskLimits {
  public static final int MAX_PAYLOAD_BYTES = 4 << 20;
  public static final int MAX_REQUEST_BYTES = MAX_PAYLOAD_BYTES + (64 << 10);
  public static final int MAX_CONCURRENT_REQUEST_BYTES = 16 << 20;
  public static final int MAX_BATCH_COUNT = 65_536;
  public static final int MAX_NAME_BYTES = 1024;
  public static final int MAX_STATE_BYTES = 16 << 20;
  public static final int MAX_VARIABLE_COUNT = 500_000;
  public static final int MAX_JSON_DEPTH = 100;
  public static final int MAX_JSON_NUMBER_DIGITS = 10_000;
  public static final int MAX_JSON_KEY_LENGTH = 50_000;
  public static final int MAX_CONNECTION_COUNT = 1024;

  private TaskLimits() {}
}
