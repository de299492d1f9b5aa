package dev.freezeframe.faults.scenario;

import dev.freezeframe.faults.load.Driver;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Selects a scenario and its size. */
public final class ScenarioOptions {
  /** The scenarios. */
  public enum Name {
    RANDOM,
    F1,
    F2,
    F3,
    REUSE,
    SLOW
  }

  @Parameters(paramLabel = "SCENARIO", description = "random, f1, f2, f3, reuse or slow.")
  public Name name = Name.RANDOM;

  @Option(names = "--seed", description = "Seeds workloads, commands and local faults.")
  public long seed = 1;

  @Option(names = "--tick-ms", description = "The interval of each task's heartbeats and messages.")
  public long tickMs = 50;

  @Option(
      names = "--clients",
      description = "random, slow: the number of workflow runs that are debugged at once.")
  int clientCount = 3;

  @Option(
      names = "--ninja-clients",
      description = "random: the number of Ninja builds that are debugged at once.")
  int ninjaClientCount = 1;

  @Option(
      names = "--fan-in-clients",
      description =
          "random: the number of runs with links of 1,200 inputs that are debugged at once.")
  int fanInClientCount = 1;

  @Option(
      names = "--dyndep-clients",
      description = "random: the number of further Ninja builds, whose edges gain dependencies.")
  int dyndepClientCount = 0;

  @Option(
      names = "--reuse-clients",
      description =
          "random: the number of clients with the three builds of the scenario reuse in turn.")
  int reuseClientCount = 0;

  @Option(
      names = "--early-start-clients",
      description =
          "random: the number of further runs, whose tasks read outputs that are not saved yet.")
  int earlyStartClientCount = 0;

  @Option(
      names = "--frozen-restart-clients",
      description =
          "random: the number of clients that in turn suspend tasks of a workflow, suspend Ninja edges and replace a manifest.")
  int frozenRestartClientCount = 0;

  @Option(
      names = "--replay-clients",
      description = "random: the number of further runs, whose senders repeat their messages.")
  int replayClientCount = 0;

  @Option(
      names = "--speculating-clients",
      description = "random: the number of further runs, whose long tasks allow duplicates.")
  int speculatingClientCount = 0;

  @Option(
      names = "--lazy-input-clients",
      description = "random: the number of further Ninja builds, whose layers have placeholders.")
  int lazyInputClientCount = 0;

  @Option(
      names = "--growing-clients",
      description = "random: the number of open runs, which grow while they are debugged.")
  int growingClientCount = 0;

  @Option(
      names = "--gdb-clients",
      description = "random: the number of further runs, whose tasks are stepped in gdb.")
  int gdbClientCount = 0;

  @Option(
      names = "--bazel-clients",
      description = "random: the number of Bazel builds that are debugged at once.")
  int bazelClientCount = 0;

  @Option(
      names = "--bazel",
      paramLabel = "PROGRAM",
      description = "random: the executable of Bazel 7.")
  String bazelProgram = "bazel";

  @Option(
      names = "--long-pause-ms",
      description = "random, f2: the length of a further pause in one of three builds.")
  long longPauseMs = 0;

  @Option(
      names = "--groups",
      description = "random, slow: the groups of six or seven tasks in each run.")
  int groupCount = 2;

  @Option(
      names = "--live-tasks",
      description = "f1, f2, f3: the tasks that exchange messages throughout.")
  int liveTaskCount = 30;

  @Option(
      names = "--isolate",
      split = ",",
      paramLabel = "MACHINE",
      description = "f1, f2, f3: the machines to partition. By default, some with live tasks.")
  List<String> isolatedMachines = new ArrayList<>();

  @Option(
      names = "--cycles",
      description = "f2: the debug cycles of each of the two racing clients.")
  int racingCycleCount = 25;

  @Option(names = "--build-tick-ms", description = "f2: replaces --tick-ms in the 49 small builds.")
  long buildTickMs = 50;

  @Option(
      names = "--finished-consumers",
      description = "f3: how many of the 2,000 consumers have finished at each restart.")
  int finishedConsumerCount = 300;

  @Option(
      names = "--running-consumers",
      description = "f3: how many are running. The rest have not started.")
  int runningConsumerCount = 100;

  /** Returns once every run has succeeded, and throws if the scenario's own conditions fail. */
  public void runScenario(Driver driver, Faults faults) throws IOException, InterruptedException {
    Scenario scenario =
        switch (name) {
          case RANDOM -> new RandomScenario(driver, faults, this);
          case F1 -> new PartialFreezeScenario(driver, faults, this);
          case F2 -> new RacingClientsScenario(driver, faults, this);
          case REUSE -> new ReuseScenario(driver, faults, this);
          case SLOW -> new SlowMachineScenario(driver, faults, this);
          case F3 -> new InterruptedRestartScenario(driver, faults, this);
        };
    scenario.run();
  }
}
