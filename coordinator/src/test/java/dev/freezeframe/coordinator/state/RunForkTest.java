package dev.freezeframe.coordinator.state;

import static dev.freezeframe.coordinator.applier.ScriptedLog.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.applier.ScriptedLog;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RunForkTest {
  /** {@link Run#adoptFork} keeps or updates these, instead of taking the fork's reference. */
  private static final Set<String> RETAINED_FIELDS =
      Set.of("listeners", "lastTaskChange", "tasksChangedInBatch", "placementsByWorker");

  /** A field that {@link Run#adoptFork} omits would be outdated on the leader alone. */
  @Test
  void runAdoptsEveryFieldOfItsFork() throws IllegalAccessException {
    ScriptedLog log = new ScriptedLog();
    Run run = log.createRun(createTask("a"));
    log.assignTask(0);
    RunFork fork = log.getCluster().forkRun(run).get();

    run.adoptFork(fork);

    for (Field field : Run.class.getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers()) && !RETAINED_FIELDS.contains(field.getName())) {
        field.setAccessible(true);
        assertThat(field.getType().isPrimitive()).as(field.getName()).isFalse();
        assertThat(field.get(run)).as(field.getName()).isSameAs(field.get(fork.getRun()));
      }
    }
  }
}
