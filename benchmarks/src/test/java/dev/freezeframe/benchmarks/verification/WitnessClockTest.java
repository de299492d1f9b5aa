package dev.freezeframe.benchmarks.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The task programs run with clocks that are a minute behind, as if a freeze had stopped them. */
class WitnessClockTest {
  private static final String LATE_CLOCKS =
      """
      #include <sys/syscall.h>
      #include <time.h>
      #include <unistd.h>
      int clock_gettime(clockid_t clock, struct timespec *time) {
        int result = syscall(SYS_clock_gettime, clock, time);
        if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) time->tv_sec -= 60;
        return result;
      }
      """;

  @TempDir static Path directory;

  @BeforeAll
  static void buildPrograms() throws Exception {
    for (String name : List.of("task.c", "task.py", "protocol.h", "support.h")) {
      try (InputStream source = WitnessClockTest.class.getResourceAsStream("../workload/" + name)) {
        Files.copy(source, directory.resolve(name));
      }
    }
    Files.writeString(directory.resolve("late.c"), LATE_CLOCKS);
    runScript(
        "cc task.c -o task; cc -shared -fPIC late.c -o late.so; mkdir reports; >freezeframe.py");
  }

  @ParameterizedTest
  @ValueSource(strings = {"./task", "python3 task.py"})
  void taskThatExecutesInAFreezeIsCaught(String program) throws Exception {
    long frozenTimeMs = System.currentTimeMillis() - 1;
    runScript(
        "FREEZEFRAME_TASK=t/0 LD_PRELOAD=./late.so " + program + " task_count=1 heartbeat_ms=9");
    var window = new FreezeWindow(frozenTimeMs, System.currentTimeMillis() + 1);

    List<Long> timesMs =
        TaskReport.parse(Files.readAllBytes(directory.resolve("reports/0"))).heartbeatTimesMs();

    assertThat(new HeartbeatCheck(List.of(window), Duration.ZERO).findViolations("t/0", timesMs))
        .hasSize(1);
  }

  /** The fault tests time their heartbeats on the monotonic clock. */
  @ParameterizedTest
  @ValueSource(strings = {"", "./late.so"})
  void monotonicWitnessClockIsTheMachines(String library) throws Exception {
    Files.writeString(
        directory.resolve("print.c"),
        """
        #include "support.h"
        int main(void) { printf("%ld", read_witness_clock_ms(CLOCK_MONOTONIC)); }
        """);
    runScript("cc print.c -o print");

    long startMs = System.nanoTime() / 1_000_000;
    runScript("LD_PRELOAD=" + library + " ./print >time");

    assertThat(Long.parseLong(Files.readString(directory.resolve("time"))))
        .isBetween(startMs, System.nanoTime() / 1_000_000);
  }

  private static void runScript(String script) throws Exception {
    Process process =
        new ProcessBuilder("sh", "-ec", script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    List<String> output = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as("%s", output).isZero();
  }
}
