package dev.freezeframe.client.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Starts the program of a CTest or Meson test with its own arguments, environment and directory.
 *
 * @param configuration empty unless the build has several
 */
public record TestLauncher(String runner, String name, String configuration) {
  static final String SCRIPT_NAME = "run_test.py";

  /** The names that {@code ninja --test} gives to the task of a test. */
  private static final Pattern TEST_TASK = Pattern.compile("_*(ctest|meson) ?(?:test)?/(.+)");

  private static final Pattern CTEST_CONFIGURATION = Pattern.compile(" -C (\\S+) --");

  /** Returns nothing unless {@code task}, whose shell command is {@code command}, runs a test. */
  public static Optional<TestLauncher> findLauncher(String task, String command) {
    Matcher name = TEST_TASK.matcher(task);
    Matcher configuration = CTEST_CONFIGURATION.matcher(command);
    return name.matches()
        ? Optional.of(
            new TestLauncher(
                name.group(1), name.group(2), configuration.find() ? configuration.group(1) : ""))
        : Optional.empty();
  }

  List<String> listScriptArguments() {
    return List.of(runner, name, configuration);
  }

  /** Returns a program and its arguments for the build directory. {@code wrapper} can be empty. */
  public List<String> listCommandWords(List<String> wrapper) throws IOException {
    try (InputStream script =
        Objects.requireNonNull(TestLauncher.class.getResourceAsStream(SCRIPT_NAME))) {
      return Stream.of(
              List.of("python3", "-c", new String(script.readAllBytes(), UTF_8)),
              listScriptArguments(),
              wrapper)
          .flatMap(List::stream)
          .toList();
    }
  }
}
