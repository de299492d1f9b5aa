package dev.freezeframe.simulator;

import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.PauseCommand;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.ResumeCommand;
import dev.freezeframe.protocol.StepCommand;

/** Builds epoch commands. */
final class Commands {
  private Commands() {}

  static EpochCommand.Builder createPause() {
    return EpochCommand.newBuilder().setPause(PauseCommand.getDefaultInstance());
  }

  static EpochCommand.Builder createResume() {
    return EpochCommand.newBuilder().setResume(ResumeCommand.getDefaultInstance());
  }

  static EpochCommand.Builder createRestart(int task) {
    return EpochCommand.newBuilder().setRestart(RestartCommand.newBuilder().setTask(task));
  }

  static EpochCommand.Builder createStep(int task) {
    return EpochCommand.newBuilder().setStep(StepCommand.newBuilder().setTask(task));
  }
}
