package dev.freezeframe.coordinator.http.documents;

import dev.freezeframe.api.run.Priority;
import dev.freezeframe.protocol.RunPriority;

/** Converts between the API's priorities and the stored ones. */
public final class RunPriorities {
  private RunPriorities() {}

  public static RunPriority toRunPriority(Priority priority) {
    return switch (priority) {
      case LOW -> RunPriority.RUN_PRIORITY_LOW;
      case NORMAL -> RunPriority.RUN_PRIORITY_NORMAL;
      case HIGH -> RunPriority.RUN_PRIORITY_HIGH;
    };
  }

  static Priority toPriority(RunPriority priority) {
    return switch (priority) {
      case RUN_PRIORITY_LOW -> Priority.LOW;
      case RUN_PRIORITY_NORMAL, UNRECOGNIZED -> Priority.NORMAL;
      case RUN_PRIORITY_HIGH -> Priority.HIGH;
    };
  }
}
