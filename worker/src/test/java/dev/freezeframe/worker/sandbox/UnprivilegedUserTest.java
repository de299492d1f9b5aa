package dev.freezeframe.worker.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** Repeats the process tests as {@code nobody}, for whom a sandbox needs user namespaces. */
class UnprivilegedUserTest {
  private static final int NOBODY_ID = 65534;
  private static final Pattern REQUIRED_CLASS_PATH_ENTRY =
      Pattern.compile(
          "classes$|freezeframe-|junit|opentest4j|assertj|awaitility|hamcrest|slf4j-api|protobuf-java|guava|failureaccess");

  private Optional<Path> cgroup = Optional.empty();

  /** Runs the test classes or methods that its argument names, separated by commas. */
  static final class TestRunnerMain {
    public static void main(String[] arguments) {
      var listener = new SummaryGeneratingListener();
      var selectors =
          Stream.of(arguments[0].split(",", -1))
              .map(name -> "dev.freezeframe.worker." + name)
              .map(
                  name ->
                      name.contains("#")
                          ? DiscoverySelectors.selectMethod(name)
                          : DiscoverySelectors.selectClass(name))
              .toList();
      LauncherFactory.create()
          .execute(
              LauncherDiscoveryRequestBuilder.request().selectors(selectors).build(), listener);
      TestExecutionSummary summary = listener.getSummary();
      var writer = new PrintWriter(System.out, true, UTF_8);
      summary.printTo(writer);
      summary.printFailuresTo(writer, 10);
      System.exit(
          summary.getTotalFailureCount() == 0 && summary.getTestsSucceededCount() > 0 ? 0 : 1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sandbox.FreezerTest",
        "sandbox.DisturbanceTest",
        "time.VirtualTimeTest",
        "sandbox.InterruptedCallTest",
        "sandbox.WatchdogTest",
        "sandbox.SandboxTest,sandbox.HostIsolationTest",
        "sandbox.BackgroundProcessTest",
        // Some test must pass, and without namespaces all of SystemCallHandlerTest is skipped.
        "sandbox.SystemCallHandlerTest,sandbox.OrphanedGroupTest",
        "sandbox.SlowStopTest#sparesProcessesThatAreStarvedInTranslatedCalls,"
            + "sandbox.SlowStopTest#sparesStarvedProcessesWhichThenExecuteNothingUntilTheThaw",
        "debug.DebugTest",
        "debug.SignalCatcherTest"
      })
  @Execution(ExecutionMode.CONCURRENT)
  void passesProcessTests(String classNames, @TempDir Path directory) throws Exception {
    assumeTrue(
        Files.getAttribute(directory, "unix:uid").equals(0), "the tests already run unprivileged");
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    String java = System.getProperty("java.home") + "/bin/java";
    assumeTrue(
        runAsNobody(directory, java, "-version") == 0, "the user nobody cannot run this JDK");

    cgroup = LauncherFixture.tryCreateCgroup();
    if (cgroup.isPresent()) {
      for (String name : List.of("", "cgroup.procs", "cgroup.subtree_control")) {
        Files.setAttribute(cgroup.get().resolve(name), "unix:uid", NOBODY_ID);
      }
    }

    int exitCode =
        runAsNobody(
            directory,
            java,
            "--enable-native-access=ALL-UNNAMED",
            "-Djava.io.tmpdir=" + directory,
            "-cp",
            copyClassPath(directory),
            TestRunnerMain.class.getName(),
            classNames);

    String output = Files.readString(directory.resolve("output"));
    System.out.println(output);
    assertThat(exitCode).as(output).isZero();
  }

  @AfterEach
  void deleteCgroup() {
    cgroup.ifPresent(path -> LauncherFixture.waitUntil(path.toFile()::delete));
  }

  /** The originals can be below a home directory that other users cannot enter. */
  private static String copyClassPath(Path directory) throws Exception {
    List<String> copies = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(":", -1)) {
      if (REQUIRED_CLASS_PATH_ENTRY.matcher(entry).find() && Files.exists(Path.of(entry))) {
        copies.add(
            directory.resolve(copies.size() + "-" + Path.of(entry).getFileName()).toString());
        assertThat(
                new ProcessBuilder("cp", "-rL", "--no-preserve=mode", entry, copies.getLast())
                    .start()
                    .waitFor())
            .isZero();
      }
    }
    return String.join(":", copies);
  }

  private int runAsNobody(Path directory, String... command) throws Exception {
    String processList = cgroup.map(path -> path + "/cgroup.procs").orElse("/dev/null");
    List<String> arguments =
        new ArrayList<>(List.of("sh", "-c", "echo $$ >\"$0\" && exec \"$@\"", processList));
    Collections.addAll(
        arguments, "setpriv", "--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups");
    Collections.addAll(arguments, command);
    Process process =
        new ProcessBuilder(arguments)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output").toFile())
            .start();
    process.waitFor(5, TimeUnit.MINUTES);
    return process.destroyForcibly().waitFor();
  }
}
