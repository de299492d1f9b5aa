package dev.freezeframe.simulator;

import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.Location;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunCancelled;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Sends random debugger commands without waiting for earlier ones, often for an outdated epoch. */
final class RandomEngineer {
  private static final int MAX_REQUEST_DELAY_MS = 100;

  private final Simulation simulation;
  private final EventQueue events;
  private final String user;
  private final BooleanSupplier active;
  private final int maxIntervalMs;

  RandomEngineer(Simulation simulation, String user, BooleanSupplier active) {
    this.simulation = simulation;
    this.user = user;
    this.active = active;
    events = simulation.events;
    maxIntervalMs = events.drawElement(List.of(1000, 3000, 8000));
  }

  void start() {
    events.schedule(
        events.drawDuration(maxIntervalMs),
        () -> {
          if (active.getAsBoolean()) {
            sendRequest(simulation.state.getRun(events.drawElement(simulation.state.getRunIds())));
            start();
          }
        });
  }

  private void sendRequest(RunSnapshot run) {
    RunHeader header = run.getHeader();
    int task = events.drawInt(0, run.getTasksCount() - 1);
    switch (events.drawInt(0, 9)) {
      case 0 -> changeBreakpoints(header, task);
      case 1 -> simulation.client.getStatus(header.getId());
      case 2, 3 -> sendCommand(header, Commands.createRestart(task));
      case 4 -> sendCommand(header, createPause());
      case 5, 6 ->
          sendCommand(header, header.hasPause() ? Commands.createStep(task) : createPause());
      default -> sendCommand(header, Commands.createResume());
    }
    if (events.drawBoolean(0.001)) {
      simulation.client.commitRecord(
          LogRecord.newBuilder()
              .setRun(header.getId())
              .setRunCancelled(RunCancelled.newBuilder().setUser(user)));
    }
  }

  private EpochCommand.Builder createPause() {
    EpochCommand.Builder command = Commands.createPause();
    if (events.drawBoolean(0.1)) {
      command.getPauseBuilder().setTtlMs(events.drawInt(1, 1000));
    }
    return command;
  }

  private void sendCommand(RunHeader header, EpochCommand.Builder command) {
    command.setUser(user);
    if (events.drawBoolean(0.7)) {
      command.setExpectedEpoch(header.getEpoch());
    }
    Runnable request = () -> simulation.client.executeCommand(header.getId(), command);
    events.schedule(events.drawDuration(MAX_REQUEST_DELAY_MS), request);
    if (events.drawBoolean(0.1)) {
      // The reply is lost, so the command is sent again with the same ID.
      events.schedule(events.drawDuration(Simulation.MAX_FAULT_MS), request);
    }
  }

  private void changeBreakpoints(RunHeader header, int task) {
    if (header.getBreakpointsCount() > 0 && events.drawBoolean(0.6)) {
      simulation.client.deleteBreakpoint(
          header.getId(), events.drawElement(header.getBreakpointsList()).getId());
      return;
    }
    Breakpoint.Builder breakpoint =
        Breakpoint.newBuilder()
            .setUser(user)
            .setGlob(events.drawBoolean(0.5) ? "*" : Workload.getTaskName(task))
            .setOnce(events.drawBoolean(0.3))
            .setLocation(
                Location.newBuilder()
                    .setKindValue(events.drawInt(0, Location.Kind.SAFEPOINT_VALUE))
                    .setLabel(RandomWorkload.SAFEPOINT_LABEL));
    if (events.drawBoolean(0.3)) {
      breakpoint.setCondition("attempt == 1");
    }
    simulation.client.setBreakpoint(header.getId(), breakpoint);
  }
}
