package dev.freezeframe.coordinator.scheduler;

import static dev.freezeframe.coordinator.applier.ScriptedLog.createFailure;
import static dev.freezeframe.coordinator.applier.ScriptedLog.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.applier.ScriptedLog;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerId;
import org.junit.jupiter.api.Test;

final class RunScheduleTest {
  @Test
  void scheduleOfAnEndedRunTakesNoCapacityAfterARestartHasRevivedTheRun() {
    ScriptedLog log = new ScriptedLog();
    Requirements oneCpu = Requirements.newBuilder().setMilliCpus(1000).build();
    Run run = log.createRun(createTask("fails"), createTask("waits").setRequirements(oneCpu));
    log.assignTask(0);
    var workers = new WorkerPool();
    RunSchedule.Timers timers = (_, _) -> {};
    var health = new MachineHealth(workers, timers);
    var schedule =
        new RunSchedule(
            run,
            new UserShare(new ClusterState(), "user"),
            workers,
            health.retries,
            new LateAttempts(
                new ClusterState(), workers, health.slowMachines, () -> 0, (_, _, _) -> {}),
            timers,
            /* maxTasksPerStep= */ 2048);
    ReadyQueue queue = schedule.findQueue(1).orElseThrow();
    log.finishTask(0, createFailure(Termination.Cause.EXIT_CODE));
    schedule.close();

    log.restartTask(0);
    assertThat(schedule.countStartableTasks(queue)).isZero();

    log.assignTask(1);
    schedule.synchronizeTask(1);
    assertThat(schedule.reservations.getUsage(1, new WorkerId("a")))
        .isEqualTo(WorkerPool.Usage.NONE);
  }
}
