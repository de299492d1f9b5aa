package dev.freezeframe.integration;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TemporaryDirectory;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs {@code testing/faults/run local}. */
final class FaultHarness {
  private static final Duration TIMEOUT = Duration.ofMinutes(12);

  private FaultHarness() {}

  /** Fails on any violation, and then keeps the records and logs. Returns the report's figures. */
  static Map<String, Long> runScenario(String... arguments) {
    CommandResult probe =
        CommandRunner.forProgram("unshare")
            .run("--map-root-user", "--net", "--pid", "--fork", "--mount-proc", "true");
    assumeTrue(probe.exitCode() == 0, "namespaces are not permitted: " + probe.stderr());

    TemporaryDirectory directory = TemporaryDirectory.create();
    String report =
        CommandRunner.forLauncher("testing/faults/run")
            .withTimeout(TIMEOUT)
            .run(
                Stream.concat(
                        Stream.of("local", "--shared-host", "--directory=" + directory.path()),
                        Stream.of(arguments))
                    .toArray())
            .expectSuccess()
            .stdout();
    directory.close();
    return report
        .lines()
        .map(line -> line.split(": ", 2))
        .collect(Collectors.toMap(fields -> fields[0], fields -> Long.valueOf(fields[1])));
  }
}
