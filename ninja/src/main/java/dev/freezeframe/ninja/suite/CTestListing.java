package dev.freezeframe.ninja.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.freezeframe.api.Json;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The tests of a build directory before the build, according to CTest and CMake.
 *
 * @param tests those that match the pattern, and those that manage their fixtures
 * @param unbuiltTargets the programs whose tests will be discovered when they are built
 * @param mayChange a test file includes another one, which the build may write
 */
record CTestListing(List<CTestCase> tests, List<String> unbuiltTargets, boolean mayChange) {
  /** Follows the name of a target in the test that stands for its undiscovered tests. */
  private static final Pattern PLACEHOLDER = Pattern.compile("(.+)_NOT_BUILT(-\\p{XDigit}+)?");

  static CTestListing listTests(Path buildDirectory, String pattern)
      throws IOException, InterruptedException {
    Process ctest =
        new ProcessBuilder("ctest", "--show-only=json-v1", "--tests-regex", pattern)
            .directory(buildDirectory.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    byte[] listing = ctest.getInputStream().readAllBytes();
    if (ctest.waitFor() != 0) {
      throw new IOException("cannot list the tests: ctest exited with code " + ctest.exitValue());
    }
    Trace trace = traceTestFiles(buildDirectory);
    List<CTestCase> tests = new ArrayList<>();
    List<String> unbuiltTargets = new ArrayList<>();
    for (JsonNode test : Json.getMapper().readTree(listing).path("tests")) {
      String name = test.path("name").asText();
      Matcher placeholder = PLACEHOLDER.matcher(name);
      if (trace.hasIncludes() && placeholder.matches()) {
        unbuiltTargets.add(placeholder.group(1));
      } else {
        tests.add(
            new CTestCase(
                name,
                readProperties(test),
                trace.definitions().getOrDefault(name, Optional.empty())));
      }
    }
    if (tests.isEmpty() && !trace.hasIncludes()) {
      throw new InvalidWorkflowException(
          "no CTest test in " + buildDirectory + " matches \"" + pattern + "\"");
    }
    return new CTestListing(tests, unbuiltTargets, trace.hasIncludes());
  }

  static String readScript(String name) {
    try (InputStream script = requireNonNull(CTestListing.class.getResourceAsStream(name))) {
      return new String(script.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A name that several directories define has no single definition. */
  private record Trace(
      Map<String, Optional<CTestCase.Definition>> definitions, boolean hasIncludes) {}

  private static Map<String, List<String>> readProperties(JsonNode test) {
    Map<String, List<String>> properties = new HashMap<>();
    for (JsonNode property : test.path("properties")) {
      JsonNode value = property.path("value");
      Stream<JsonNode> elements = value.isArray() ? value.valueStream() : Stream.of(value);
      properties.put(property.path("name").asText(), elements.map(JsonNode::asText).toList());
    }
    return properties;
  }

  /** CTest's listing omits the command of a test whose program has not been built yet. */
  private static Trace traceTestFiles(Path buildDirectory)
      throws IOException, InterruptedException {
    Path scratchDirectory = Files.createTempDirectory("freezeframe-ctest-");
    try {
      Path scriptFile = scratchDirectory.resolve("trace.cmake");
      Path traceFile = scratchDirectory.resolve("trace.json");
      Files.writeString(
          scriptFile, readScript("visit-tests.cmake") + "subdirs(\"${CMAKE_BINARY_DIR}\")\n");
      Process cmake =
          new ProcessBuilder(
                  "cmake",
                  "--trace-expand",
                  "--trace-format=json-v1",
                  "--trace-redirect=" + traceFile,
                  "-P",
                  scriptFile.toString())
              .directory(buildDirectory.toFile())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      boolean isComplete = cmake.waitFor() == 0;
      Trace trace = Files.exists(traceFile) ? readTrace(traceFile) : new Trace(Map.of(), false);
      return isComplete ? trace : new Trace(Map.of(), trace.hasIncludes());
    } finally {
      LocalFiles.deleteRecursively(scratchDirectory);
    }
  }

  private static Trace readTrace(Path traceFile) throws IOException {
    Map<String, Optional<CTestCase.Definition>> definitions = new HashMap<>();
    boolean hasIncludes = false;
    try (MappingIterator<JsonNode> calls =
        Json.getMapper().readerFor(JsonNode.class).readValues(traceFile.toFile())) {
      while (calls.hasNextValue()) {
        JsonNode call = calls.nextValue();
        List<String> arguments = call.path("args").valueStream().map(JsonNode::asText).toList();
        String command = call.path("cmd").asText();
        Path file = Path.of(call.path("file").asText());
        boolean isIncluded = !file.endsWith("CTestTestfile.cmake");
        hasIncludes |= command.equalsIgnoreCase("include") && !isIncluded;
        if (command.equalsIgnoreCase("add_test") && arguments.size() > 1) {
          Path directory = requireNonNull(file.getParent());
          definitions.merge(
              arguments.getFirst(),
              Optional.of(
                  new CTestCase.Definition(
                      directory, arguments.subList(1, arguments.size()), isIncluded)),
              (_, _) -> Optional.empty());
        }
      }
    }
    return new Trace(definitions, hasIncludes);
  }
}
