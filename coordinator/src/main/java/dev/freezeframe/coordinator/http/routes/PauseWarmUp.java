package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.coordinator.control.CommandResult;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.epoch.Acknowledgements;
import dev.freezeframe.coordinator.epoch.FreezeStatus;
import dev.freezeframe.coordinator.epoch.FreezeTiming;
import dev.freezeframe.coordinator.epoch.MissingTask;
import dev.freezeframe.coordinator.http.JsonRequests;
import dev.freezeframe.coordinator.http.documents.StatusBuilder;
import dev.freezeframe.coordinator.scheduler.SchedulingView;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptTiming;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.BreakpointHit;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.MissingAttempt;
import dev.freezeframe.protocol.PauseCommand;
import dev.freezeframe.protocol.PauseDetails;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Parses a pause and builds its reply on synthetic values. Otherwise the first pause on a replica,
 * which is the one an engineer sees, pays for class loading, linking and Jackson's introspection.
 */
public final class PauseWarmUp {
  private static final int ITERATION_COUNT = 200;
  private static final String NAME = "warm-up";

  private PauseWarmUp() {}

  public static void warmUp() throws IOException {
    byte[] body =
        Json.toBytes(
            CommandRequest.newBuilder()
                .setExpectedEpoch(1L)
                .setTimeout(Duration.ZERO)
                .setReason(NAME)
                .build());
    RunReport report = createReport();
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      EpochCommand command =
          new ParsedCommand(
                  NAME,
                  NAME,
                  EpochCommand.KindCase.PAUSE,
                  JsonRequests.parseBody(body, CommandRequest.class))
              .createCommand()
              .setPause(PauseCommand.newBuilder())
              .build();
      Json.toBytes(
          StatusBuilder.buildCommandReply(
              new CommandResult(new Epoch(command.getExpectedEpoch()), report)));
    }
  }

  /** Returns a report that has the parts of both a complete and a partial freeze. */
  private static RunReport createReport() {
    RunHeader header =
        RunHeader.newBuilder()
            .setState(RunHeader.State.PARTIALLY_FROZEN)
            .setPause(PauseDetails.newBuilder())
            .addBreakpoints(Breakpoint.newBuilder())
            .addHits(BreakpointHit.newBuilder().setTermination(Termination.newBuilder()))
            .build();
    RunView run =
        new RunView(
            header,
            new TaskGraph(WorkflowPlan.newBuilder().addTasks(TaskPlan.newBuilder()).build()),
            List.of(TaskState.getDefaultInstance()),
            List.of(EpochEvent.getDefaultInstance()));
    FreezeTiming timing =
        new FreezeTiming(
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO,
            List.of(
                new FreezeTiming.WorkerTiming(
                    new WorkerId(NAME), Duration.ZERO, AttemptTiming.getDefaultInstance())));
    MissingTask missing =
        new MissingTask(
            AttemptId.getDefaultInstance(),
            new WorkerId(NAME),
            MissingAttempt.Reason.WORKER_UNREACHABLE);
    return new RunReport(
        run,
        Map.of(),
        List.of(0),
        List.of(),
        SchedulingView.EMPTY,
        new FreezeStatus(
            List.of(missing),
            Set.of(0),
            List.of(new FreezeStatus.UnreachableWorker(new WorkerId(NAME), 1, false)),
            List.of(new FreezeStatus.BlockedCall(0, 1, new WorkerId(NAME), NAME)),
            false,
            Optional.of(timing),
            new Acknowledgements(0)),
        Optional.empty());
  }
}
