package dev.freezeframe.ninja.suite;

import dev.freezeframe.files.FileTrees;
import dev.freezeframe.ninja.manifest.BuildGraph;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Infers which outputs of the build a test reads, since CTest does not record that. A script can
 * read anything, so only the tests of a linked executable or a file utility have known inputs.
 */
final class CTestInputs {
  private static final Set<String> FILE_UTILITIES =
      Set.of(
          "cat", "cmp", "cp", "diff", "echo", "grep", "ls", "mkdir", "mv", "rm", "rmdir", "test",
          "touch", "true");

  /** The subcommands of {@code cmake -E} that run another program. */
  private static final Set<String> CMAKE_WRAPPERS = Set.of("chdir", "env", "time");

  /** Replaces the build directory, whose path may contain separators, before a text is split. */
  private static final String BUILD_DIRECTORY_MARKER = "\0";

  /** A path may be a whole text, an element of a list, or a word. */
  private static final List<Pattern> SEPARATORS =
      Stream.of("\n", "[\n=:;,]", "[\\s=:;,\"'@]").map(Pattern::compile).toList();

  /**
   * These hold the names of tests, fixtures, labels and locks, which often equal those of targets.
   */
  private static final Pattern NAME_PROPERTIES =
      Pattern.compile("DEPENDS|FIXTURES_.*|LABELS|RESOURCE_LOCK");

  private static final String WORKING_DIRECTORY = "WORKING_DIRECTORY";

  private final BuildGraph graph;
  private final NavigableSet<String> outputs = new TreeSet<>();

  CTestInputs(BuildGraph graph) {
    this.graph = graph;
    graph.getEdges().stream()
        .filter(edge -> !edge.isPhony())
        .forEach(edge -> outputs.addAll(edge.outputs()));
  }

  /** Returns the test's program, if it is an executable that the build links. */
  Optional<String> findExecutable(CTestCase test) {
    return test.definition()
        .map(
            definition ->
                resolvePath(getWorkingDirectory(test, definition), definition.command().getFirst()))
        .filter(
            path ->
                graph
                    .findProducer(path)
                    .filter(edge -> !edge.statement().expandVariable("TARGET_FILE").isEmpty())
                    .isPresent());
  }

  /**
   * Returns the outputs, and the directories with outputs, that the test's command and properties
   * name. Returns nothing if the test may read any output.
   */
  Optional<Set<String>> findNamedPaths(CTestCase test) {
    return test.definition()
        .filter(
            definition -> findExecutable(test).isPresent() || isFileUtility(definition.command()))
        .map(definition -> listCandidatePaths(test, definition))
        .filter(paths -> paths.stream().noneMatch(this::containsBuildDirectory))
        .map(
            paths ->
                paths.stream()
                    .filter(path -> listOutputs(path).findAny().isPresent())
                    .collect(Collectors.toCollection(TreeSet::new)));
  }

  /** Returns the outputs that are {@code path} or lie below it. */
  Stream<String> listOutputs(String path) {
    // "0" is the character after "/".
    return Stream.concat(
        Stream.of(path).filter(outputs::contains), outputs.subSet(path + "/", path + "0").stream());
  }

  private List<String> listCandidatePaths(CTestCase test, CTestCase.Definition definition) {
    String workingDirectory = getWorkingDirectory(test, definition);
    boolean usesDefaultDirectory = Path.of(workingDirectory).equals(definition.directory());
    List<String> texts = new ArrayList<>(definition.command());
    test.properties()
        .forEach(
            (name, values) -> {
              if (!NAME_PROPERTIES.matcher(name).matches()
                  && !(usesDefaultDirectory && name.equals(WORKING_DIRECTORY))) {
                texts.addAll(values);
              }
            });
    String buildDirectory = graph.getBuildDirectory().toString();
    return texts.stream()
        .map(text -> text.replace(buildDirectory, "\n" + BUILD_DIRECTORY_MARKER))
        .flatMap(text -> SEPARATORS.stream().flatMap(separator -> separator.splitAsStream(text)))
        .filter(word -> !word.isEmpty())
        .distinct()
        .map(
            word ->
                resolvePath(workingDirectory, word.replace(BUILD_DIRECTORY_MARKER, buildDirectory)))
        .toList();
  }

  private boolean containsBuildDirectory(String path) {
    return path.equals(".") || FileTrees.isWithin(graph.getBuildDirectory().toString(), path);
  }

  private String resolvePath(String workingDirectory, String path) {
    return graph.unifyPath(path.startsWith("/") ? path : workingDirectory + "/" + path);
  }

  private static String getWorkingDirectory(CTestCase test, CTestCase.Definition definition) {
    return definition
        .directory()
        .resolve(String.join(";", test.listValues(WORKING_DIRECTORY)))
        .toString();
  }

  private static boolean isFileUtility(List<String> command) {
    String program = command.getFirst();
    if (program.equals("cmake") || program.endsWith("/cmake")) {
      return command.size() > 2
          && command.get(1).equals("-E")
          && !CMAKE_WRAPPERS.contains(command.get(2));
    }
    return FILE_UTILITIES.contains(program.replaceFirst("^(/usr)?/bin/", ""));
  }
}
