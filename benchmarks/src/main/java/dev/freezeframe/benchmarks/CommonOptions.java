package dev.freezeframe.benchmarks;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.benchmarks.run.RunTimeouts;
import dev.freezeframe.benchmarks.workload.TaskProgram;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every benchmark. */
final class CommonOptions {
  @Option(
      names = "--config",
      required = true,
      defaultValue = "${env:FREEZEFRAME_CONFIG}",
      description = "The cluster's client.json.")
  private @Nullable Path configFile;

  @Option(names = "--seed", description = "Seeds the workload and the timing of pauses.")
  long seed = 1;

  @Option(names = "--scale", description = "The factor on the full task count.")
  private double scale = 1;

  @Option(names = "--task-program", description = "native or python.")
  TaskProgram taskProgram = TaskProgram.NATIVE;

  @Option(names = "--heartbeat-rate", description = "Heartbeats per second and task.")
  private double heartbeatRate = 10;

  @Option(
      names = "--clock-tolerance-ms",
      description = "The largest difference between this machine's clock and a worker's.")
  private long clockToleranceMs = 50;

  @Option(names = "--pause-timeout-ms", description = "A pause that takes longer is a miss.")
  private long pauseTimeoutMs = 10_000;

  @Option(
      names = "--phase-timeout-s",
      description = "The longest wait for tasks to start or for a run to finish.")
  private long phaseTimeoutSeconds = 3_600;

  @Option(names = "--json-file", description = "Also writes the figures to this file.")
  @Nullable Path jsonFile;

  @Option(names = "--keep-runs", description = "Does not delete the runs and their artifacts.")
  boolean keepsRuns;

  Path getConfigFile() {
    return requireNonNull(configFile, "--config or FREEZEFRAME_CONFIG is required");
  }

  int scaleCount(int fullCount) {
    return (int) Math.max(1, Math.round(fullCount * scale));
  }

  Duration getHeartbeatInterval() {
    if (!(heartbeatRate > 0 && heartbeatRate <= 1000)) {
      throw new IllegalArgumentException(
          "--heartbeat-rate must be in (0, 1000], not " + heartbeatRate);
    }
    return Duration.ofMillis(Math.round(1000 / heartbeatRate));
  }

  Duration getClockTolerance() {
    return Duration.ofMillis(clockToleranceMs);
  }

  /** The hold time leaves more than one heartbeat interval between the two tolerances. */
  RunTimeouts getTimeouts() {
    Duration holdTime =
        getHeartbeatInterval().multipliedBy(6).dividedBy(5).plusMillis(2 * clockToleranceMs);
    return new RunTimeouts(
        Duration.ofMillis(pauseTimeoutMs), Duration.ofSeconds(phaseTimeoutSeconds), holdTime);
  }
}
