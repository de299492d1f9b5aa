package dev.freezeframe.worker.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.linux.SeizedThread;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(architectures = "amd64")
class ClockStubTest {
  @Test
  void codeAndPositionsMatchTheListing(@TempDir Path directory) throws Exception {
    assertThat(assembleListing("clock_stub.s", directory))
        .containsExactly(
            describeSymbol(ClockStub.CLOCK_OFFSET_POSITION, "clock_offset"),
            describeSymbol(ClockStub.CLOCK_GETTIME_POSITION, "clock_gettime"),
            describeSymbol(ClockStub.GETTIMEOFDAY_POSITION, "gettimeofday"),
            describeSymbol(ClockStub.TIME_POSITION, "time"),
            describeSymbol(ClockStub.ORIGINAL_POSITION, "original"));
    assertThat(ClockStub.getCode())
        .hasSize(ClockStub.CODE_BYTES)
        .isEqualTo(Files.readAllBytes(directory.resolve("code")));
  }

  @Test
  void statCodeAndPositionsMatchTheListing(@TempDir Path directory) throws Exception {
    assertThat(assembleListing("stat_stub.s", directory))
        .containsExactly(
            describeSymbol(0, "parameters"),
            describeSymbol(StatStub.CONVERT_STAT_POSITION, "convert_stat"),
            describeSymbol(StatStub.CONVERT_STATX_POSITION, "convert_statx"),
            describeSymbol(StatStub.TRAMPOLINE_POSITION, "trampoline"));
    assertThat(StatStub.getCode())
        .hasSize(StatStub.TRAMPOLINE_POSITION + StatStub.TRAMPOLINE_BYTES)
        .isEqualTo(Files.readAllBytes(directory.resolve("code")));
  }

  /** Writes the file {@code code}, and returns the symbols. */
  private static List<String> assembleListing(String name, Path directory) throws IOException {
    try (InputStream listing = ClockStub.class.getResourceAsStream(name)) {
      Files.copy(listing, directory.resolve("stub.s"));
    }
    return new ProcessBuilder(
            "sh", "-ec", "cc -c stub.s; objcopy -O binary stub.o code; nm -n stub.o")
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .start()
        .inputReader()
        .lines()
        .toList();
  }

  /** Some kernels leave no room at the end of their vDSO. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void patchedProcessSeesTheOffset(boolean usesTail) throws Exception {
    Duration offset = Duration.ofSeconds(30);
    String script =
        "use Time::HiRes qw(gettimeofday clock_gettime); $| = 1; print qq($$\\n); <STDIN>;"
            + " printf qq(%d\\n), $_ for time, scalar gettimeofday, clock_gettime(0)";
    Process process = new ProcessBuilder("sh", "-c", "perl -e \"$0\"; :", script).start();
    BufferedReader output = process.inputReader();
    // The JDK would take the ptrace stops of a direct child for its exit.
    int pid = Integer.parseInt(output.readLine());
    long minSeconds = Instant.now().minus(offset).getEpochSecond() - 1;

    try (var executor = Executors.newSingleThreadExecutor()) {
      executor.submit(() -> patchProcess(pid, usesTail, offset)).get();
    }
    process.getOutputStream().close();

    assertThat(output.lines().map(Long::parseLong).toList())
        .hasSize(3)
        .allSatisfy(
            seconds ->
                assertThat(seconds)
                    .isBetween(minSeconds, Instant.now().minus(offset).getEpochSecond()));
  }

  private static boolean patchProcess(int pid, boolean usesTail, Duration offset) throws Exception {
    VdsoImage image = VdsoImage.readOwnImage(usesTail);
    SeizedThread thread = SeizedThread.tryInterrupt(pid).orElseThrow();
    try {
      thread.waitForStop();
      Vdso.locateVdso(image, pid).applyPatch(thread);
      var clock = new VirtualClock();
      clock.inheritOffset(offset.toNanos());
      Vdso.locateVdso(image, pid).writeClock(thread, clock);
      return true;
    } finally {
      thread.release();
    }
  }

  private static String describeSymbol(int position, String name) {
    return "%016x t %s".formatted(position, name);
  }
}
