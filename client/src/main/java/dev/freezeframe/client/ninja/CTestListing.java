package dev.freezeframe.client.ninja;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.freezeframe.api.Json;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Asks CTest and CMake for the tests of a build directory. */
final class CTestListing {
  private static final String SCRIPT_NAME = "visit-tests.cmake";

  /** Stands for the tests that {@code gtest_discover_tests} finds once their program is built. */
  private static final String PLACEHOLDER_SUFFIX = "_NOT_BUILT";

  private CTestListing() {}

  /** Returns the tests that match {@code pattern}, and those that manage their fixtures. */
  static List<CTestCase> listTests(Path buildDirectory, String pattern)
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
    Map<String, Optional<CTestCase.Definition>> definitions = traceDefinitions(buildDirectory);
    List<CTestCase> tests = new ArrayList<>();
    for (JsonNode test : Json.getMapper().readTree(listing).path("tests")) {
      String name = test.path("name").asText();
      if (name.endsWith(PLACEHOLDER_SUFFIX)) {
        throw new InvalidWorkflowException(
            "the tests of \"%s\" are discovered during the build; build once without --ctest first"
                .formatted(name));
      }
      tests.add(
          new CTestCase(
              name, readProperties(test), definitions.getOrDefault(name, Optional.empty())));
    }
    if (tests.isEmpty()) {
      throw new InvalidWorkflowException(
          "no CTest test in " + buildDirectory + " matches \"" + pattern + "\"");
    }
    return tests;
  }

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
  private static Map<String, Optional<CTestCase.Definition>> traceDefinitions(Path buildDirectory)
      throws IOException, InterruptedException {
    Path scratchDirectory = Files.createTempDirectory("freezeframe-ctest-");
    try (InputStream script = requireNonNull(CTestListing.class.getResourceAsStream(SCRIPT_NAME))) {
      Path scriptFile = scratchDirectory.resolve(SCRIPT_NAME);
      Path traceFile = scratchDirectory.resolve("trace.json");
      Files.copy(script, scriptFile);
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
      return cmake.waitFor() == 0 ? readDefinitions(traceFile) : Map.of();
    } finally {
      LocalFiles.deleteRecursively(scratchDirectory);
    }
  }

  /** A name that several directories define has no single definition. */
  private static Map<String, Optional<CTestCase.Definition>> readDefinitions(Path traceFile)
      throws IOException {
    Map<String, Optional<CTestCase.Definition>> definitions = new HashMap<>();
    try (MappingIterator<JsonNode> calls =
        Json.getMapper().readerFor(JsonNode.class).readValues(traceFile.toFile())) {
      while (calls.hasNextValue()) {
        JsonNode call = calls.nextValue();
        List<String> arguments = call.path("args").valueStream().map(JsonNode::asText).toList();
        if (call.path("cmd").asText().equalsIgnoreCase("add_test") && arguments.size() > 1) {
          Path directory = requireNonNull(Path.of(call.path("file").asText()).getParent());
          definitions.merge(
              arguments.getFirst(),
              Optional.of(
                  new CTestCase.Definition(directory, arguments.subList(1, arguments.size()))),
              (_, _) -> Optional.empty());
        }
      }
    }
    return definitions;
  }
}
