package dev.freezeframe.ninja.suite;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.freezeframe.api.Json;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The tests of a build directory before the build, according to CTest and CMake.
 *
 * @param tests those that match the pattern
 * @param testsWithFixtures those, and the tests that CTest adds for their fixtures
 * @param mayChange the build may add, change or remove tests, so {@code tests} only suggests
 *     targets
 * @param hasCustomCommands each start of CTest may execute commands before or after its tests
 */
record CTestListing(
    List<CTestCase> tests,
    List<CTestCase> testsWithFixtures,
    boolean mayChange,
    boolean hasCustomCommands) {
  /** In the order in which CTest looks for them. */
  private static final List<String> CUSTOM_FILES =
      List.of("CTestCustom.cmake", "CTestCustom.ctest");

  /** What CTest writes, and what would lead it back to the build directory. */
  private static final Pattern OWN_FILE =
      Pattern.compile(
          "Testing|CTestTestfile\\.cmake|CTestCustom\\.(cmake|ctest)|DartConfiguration\\.tcl|CTestConfiguration\\.ini");

  private static final int MIRRORED_ANCESTOR_COUNT = 2;

  /** An included file may set those variables too. */
  private static final Pattern CUSTOM_COMMAND =
      Pattern.compile("(?m)^[^#\n]*(CTEST_CUSTOM_(PRE|POST)_TEST|(?i:\\binclude) *\\()");

  /** A launcher or a command of a test file can print lines around it. */
  private static final Pattern JSON_DOCUMENT =
      Pattern.compile("\\{\n  \"backtraceGraph\".*?\n}", Pattern.DOTALL);

  private static final Pattern CTEST_FILE =
      Pattern.compile("(.*/)?(CTestTestfile\\.cmake|CTestCustom\\.(cmake|ctest))");

  /** Follows the name of a target in the test that stands for its undiscovered tests. */
  private static final Pattern PLACEHOLDER = Pattern.compile("(.+)_NOT_BUILT(-\\p{XDigit}+)?");

  static CTestListing listTests(BuildGraph graph, CTestCommand command)
      throws IOException, InterruptedException {
    Path buildDirectory = graph.getBuildDirectory();
    Optional<Path> customFile =
        CUSTOM_FILES.stream().map(buildDirectory::resolve).filter(Files::isRegularFile).findFirst();
    if (customFile.isEmpty()
        || !CUSTOM_COMMAND.matcher(Files.readString(customFile.get(), ISO_8859_1)).find()) {
      return listTests(graph, command, buildDirectory);
    }
    // CTest executes those commands even for a listing, and reads them in its working directory.
    Path scratchRoot = Files.createTempDirectory("freezeframe-ctest-");
    try {
      Path scratchDirectory = mirrorDirectory(buildDirectory, scratchRoot);
      Files.writeString(
          scratchDirectory.resolve("CTestTestfile.cmake"),
          "subdirs([==[%s]==])\n".formatted(buildDirectory));
      Files.writeString(
          scratchDirectory.resolve(CUSTOM_FILES.getFirst()),
          "include([==[%s]==])\nunset(CTEST_CUSTOM_PRE_TEST)\nunset(CTEST_CUSTOM_POST_TEST)\n"
              .formatted(customFile.get()));
      return listTests(graph, command, scratchDirectory);
    } finally {
      LocalFiles.deleteRecursively(scratchRoot);
    }
  }

  /**
   * Returns a directory below {@code root} from which relative paths lead where they do from {@code
   * buildDirectory}, except for CTest's own files.
   */
  private static Path mirrorDirectory(Path buildDirectory, Path root) throws IOException {
    Path mirror =
        Files.createDirectories(root.resolve(buildDirectory.getRoot().relativize(buildDirectory)));
    Path original = buildDirectory;
    Path copy = mirror;
    for (int level = 0;
        level <= MIRRORED_ANCESTOR_COUNT && original != null && Files.isReadable(original);
        level++) {
      for (Path entry : LocalFiles.listChildren(original)) {
        Path link = copy.resolve(entry.getFileName());
        if (!OWN_FILE.matcher(entry.getFileName().toString()).matches() && !Files.exists(link)) {
          Files.createSymbolicLink(link, entry);
        }
      }
      original = original.getParent();
      copy = requireNonNull(copy.getParent());
    }
    return mirror;
  }

  private static CTestListing listTests(
      BuildGraph graph, CTestCommand command, Path workingDirectory)
      throws IOException, InterruptedException {
    Path buildDirectory = graph.getBuildDirectory();
    Trace trace = traceTestFiles(buildDirectory, command.getConfiguration());
    boolean mayChange = trace.mayChange() || buildsCTestFile(graph);
    List<CTestCase> tests = runListing(workingDirectory, command.formatListing(), trace, mayChange);
    if (tests.isEmpty() && !mayChange) {
      throw new InvalidWorkflowException(
          "no CTest test in " + buildDirectory + " matches \"" + command.pattern() + "\"");
    }
    return new CTestListing(
        tests,
        tests.stream().allMatch(test -> test.listValues("FIXTURES_REQUIRED").isEmpty())
            ? tests
            : runListing(workingDirectory, command.formatListingWithFixtures(), trace, mayChange),
        mayChange,
        /* hasCustomCommands= */ !workingDirectory.equals(buildDirectory));
  }

  private static List<CTestCase> runListing(
      Path workingDirectory, String listCommand, Trace trace, boolean mayChange)
      throws IOException, InterruptedException {
    Process ctest =
        new ProcessBuilder("/bin/sh", "-c", listCommand)
            .directory(workingDirectory.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    ctest.getOutputStream().close();
    Matcher listing =
        JSON_DOCUMENT.matcher(new String(ctest.getInputStream().readAllBytes(), UTF_8));
    int exitCode = ctest.waitFor();
    // The build may replace the file or the program that has made CTest fail.
    if (exitCode != 0 && !mayChange) {
      throw new IOException("cannot list the tests: ctest exited with code " + exitCode);
    }
    List<CTestCase> tests = new ArrayList<>();
    if (listing.find()) {
      for (JsonNode test : Json.getMapper().readTree(listing.group()).path("tests")) {
        String name = test.path("name").asText();
        List<List<String>> commands =
            test.has("command")
                ? List.of(readStrings(test.path("command")))
                : trace.commandsByName().getOrDefault(name, List.of());
        tests.add(new CTestCase(name, tests.size() + 1, readProperties(test), commands));
      }
    }
    return tests;
  }

  /** Returns the executables that the tests run, directly or through a launcher. */
  List<String> listTargets(BuildGraph graph) {
    Set<String> targets = new LinkedHashSet<>();
    for (CTestCase test : testsWithFixtures.stream().filter(CTestCase::isEnabled).toList()) {
      Matcher placeholder = PLACEHOLDER.matcher(test.name());
      if (mayChange
          && placeholder.matches()
          && graph.findProducer(placeholder.group(1)).isPresent()) {
        targets.add(placeholder.group(1));
      }
      String workingDirectory = String.join(";", test.listValues("WORKING_DIRECTORY"));
      for (List<String> command : test.commands()) {
        // A relative argument can be the name of a target that a test expects not to compile.
        Stream.concat(
                command.stream()
                    .limit(1)
                    .map(word -> word.startsWith("/") ? word : workingDirectory + "/" + word),
                command.stream().filter(word -> word.startsWith("/")))
            .flatMap(path -> listSpellings(path).stream())
            .map(graph::unifyPath)
            .filter(path -> isLinked(path, graph))
            .forEach(targets::add);
      }
    }
    return List.copyOf(targets);
  }

  static String readScript(String name) {
    try (InputStream script = requireNonNull(CTestListing.class.getResourceAsStream(name))) {
      return new String(script.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** {@code mayChange} if a test file includes another one, or cannot be evaluated. */
  private record Trace(Map<String, List<List<String>>> commandsByName, boolean mayChange) {}

  /**
   * Returns {@code path} with the links in each of its prefixes resolved. CMake writes the path
   * through which it has configured the build, and the graph knows the real build directory.
   */
  private static Set<String> listSpellings(String path) {
    Set<String> spellings = new LinkedHashSet<>(List.of(path));
    for (int end = path.indexOf('/', 1); end > 0; end = path.indexOf('/', end + 1)) {
      try {
        spellings.add(Path.of(path.substring(0, end)).toRealPath() + path.substring(end));
      } catch (IOException | InvalidPathException _) {
        // The build has yet to create this directory, or the argument is not a path.
        break;
      }
    }
    return spellings;
  }

  private static boolean isLinked(String path, BuildGraph graph) {
    return graph
        .findProducer(path)
        .filter(edge -> !edge.statement().expandVariable("TARGET_FILE").isEmpty())
        .isPresent();
  }

  /** The generator, which declares these files too, has already run. */
  private static boolean buildsCTestFile(BuildGraph graph) {
    return graph.getEdges().stream()
        .filter(edge -> !edge.isPhony() && !graph.isManifestProducer(edge))
        .flatMap(edge -> edge.outputs().stream())
        .anyMatch(output -> output.contains("CTest") && CTEST_FILE.matcher(output).matches());
  }

  private static List<String> readStrings(JsonNode value) {
    return (value.isArray() ? value.valueStream() : Stream.of(value))
        .map(JsonNode::asText)
        .toList();
  }

  private static Map<String, List<String>> readProperties(JsonNode test) {
    Map<String, List<String>> properties = new HashMap<>();
    for (JsonNode property : test.path("properties")) {
      properties.put(property.path("name").asText(), readStrings(property.path("value")));
    }
    return properties;
  }

  /** CTest's listing omits the command of a test whose program has not been built yet. */
  private static Trace traceTestFiles(Path buildDirectory, String configuration)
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
                  "-DCTEST_CONFIGURATION_TYPE=" + configuration,
                  "--trace-expand",
                  "--trace-format=json-v1",
                  "--trace-redirect=" + traceFile,
                  "-P",
                  scriptFile.toString())
              .directory(buildDirectory.toFile())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      return cmake.waitFor() == 0 ? readTrace(traceFile) : new Trace(Map.of(), true);
    } finally {
      LocalFiles.deleteRecursively(scratchDirectory);
    }
  }

  private static Trace readTrace(Path traceFile) throws IOException {
    Map<String, List<List<String>>> commandsByName = new HashMap<>();
    boolean hasIncludes = false;
    try (MappingIterator<JsonNode> calls =
        Json.getMapper().readerFor(JsonNode.class).readValues(traceFile.toFile())) {
      while (calls.hasNextValue()) {
        JsonNode call = calls.nextValue();
        List<String> arguments = call.path("args").valueStream().map(JsonNode::asText).toList();
        String command = call.path("cmd").asText();
        Path file = Path.of(call.path("file").asText());
        hasIncludes |= command.equalsIgnoreCase("include") && file.endsWith("CTestTestfile.cmake");
        if (command.equalsIgnoreCase("add_test") && arguments.size() > 1) {
          commandsByName
              .computeIfAbsent(arguments.getFirst(), _ -> new ArrayList<>())
              .add(arguments.subList(1, arguments.size()));
        }
      }
    }
    return new Trace(commandsByName, hasIncludes);
  }
}
