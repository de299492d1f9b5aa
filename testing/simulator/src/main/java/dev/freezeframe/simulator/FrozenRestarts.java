package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Freezes a run and restarts an ancestor of a live task, so that attempts become suspended. */
record FrozenRestarts(Simulation simulation, BooleanSupplier isActive) {
  private static final int MAX_INTERVAL_MS = 400;

  void scheduleCommand() {
    simulation.events.schedule(
        simulation.events.drawDuration(MAX_INTERVAL_MS),
        () -> {
          if (isActive.getAsBoolean()) {
            String run = simulation.events.drawElement(simulation.state.getRunIds());
            chooseCommand(simulation.state.createView(run))
                .ifPresent(
                    command -> simulation.client.executeCommand(run, command.setUser("engineer")));
            scheduleCommand();
          }
        });
  }

  private Optional<EpochCommand.Builder> chooseCommand(RunView run) {
    List<Integer> ancestors =
        run
            .graph()
            .findAncestors(
                IntStream.range(0, run.tasks().size())
                    .filter(
                        task ->
                            run.tasks().get(task).getPhase() == TaskState.Phase.ASSIGNED
                                && !TaskStates.isSuspended(run.tasks().get(task))))
            .stream()
            .boxed()
            .toList();
    if (run.header().getState() == RunHeader.State.FROZEN && !ancestors.isEmpty()) {
      return Optional.of(Commands.createRestart(simulation.events.drawElement(ancestors)));
    }
    if (run.header().hasPause()) {
      return ancestors.isEmpty() ? Optional.of(Commands.createResume()) : Optional.empty();
    }
    return ancestors.isEmpty() ? Optional.empty() : Optional.of(Commands.createPause());
  }
}
