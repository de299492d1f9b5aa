package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.storage.maintenance.MaintenancePorts;
import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.worker.attempt.TaskExecution;

/** Lets a test observe or corrupt what passes between production classes and the models. */
interface Interceptor {
  Interceptor NONE = new Interceptor() {};

  /** Slices every run, as if it were large. */
  Interceptor SMALL_STEPS =
      new Interceptor() {
        @Override
        public boolean hasSmallSteps() {
          return true;
        }
      };

  /** See {@link #SMALL_STEPS}. */
  default boolean hasSmallSteps() {
    return false;
  }

  /** If false, the scheduler neither moves nor duplicates an attempt. */
  default boolean replacesLateAttempts() {
    return true;
  }

  default LogRecord interceptProposal(LogRecord record) {
    return record;
  }

  default ChannelData interceptChannelData(ChannelData data) {
    return data;
  }

  default MaintenancePorts decorateMaintenance(MaintenancePorts ports) {
    return ports;
  }

  default TaskExecution decorateExecution(TaskExecution execution) {
    return execution;
  }
}
