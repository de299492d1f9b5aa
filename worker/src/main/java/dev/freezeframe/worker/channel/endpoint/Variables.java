package dev.freezeframe.worker.channel.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The JSON values that one attempt has published, within the stated limits. */
final class Variables {
  private static final int ENTRY_OVERHEAD_BYTES = 6;

  /** Persistent, so that reading all variables takes constant time under the worker's lock. */
  private PSortedMap<String, String> values = TreePMap.empty();

  private int totalBytes;

  Reply setValue(String name, String json) {
    String previous = values.get(name);
    if (previous == null && values.size() == TaskLimits.MAX_VARIABLE_COUNT) {
      return new Reply.Refusal(
          "variable \"%s\" exceeds the limit of %d variables"
              .formatted(name, TaskLimits.MAX_VARIABLE_COUNT));
    }
    int newTotalBytes =
        totalBytes
            + countBytes(json)
            + (previous == null ? countBytes(name) : -countBytes(previous));
    if (newTotalBytes > TaskLimits.MAX_STATE_BYTES) {
      return new Reply.Refusal(
          "variable \"%s\" brings the task's state to %d bytes, above the limit of %d"
              .formatted(name, newTotalBytes, TaskLimits.MAX_STATE_BYTES));
    }
    totalBytes = newTotalBytes;
    values = values.plus(name, json);
    return Reply.Status.OK;
  }

  /** Returns an immutable snapshot. */
  Map<String, String> getValues() {
    return values;
  }

  /** Returns about the size of the variables in a serialized part. */
  long estimateSerializedBytes() {
    return totalBytes + (long) ENTRY_OVERHEAD_BYTES * values.size();
  }

  private static int countBytes(String text) {
    return text.getBytes(UTF_8).length;
  }
}
