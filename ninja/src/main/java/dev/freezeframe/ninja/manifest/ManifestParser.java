package dev.freezeframe.ninja.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.InvalidTreeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Parses a Ninja manifest. Every error names the file, the line and the cause. */
final class ManifestParser {
  private static final NinjaVersion SUPPORTED_VERSION = new NinjaVersion(1, 14);

  private static final int MAX_INCLUDE_DEPTH = 64;

  /** Files that include each other twice would otherwise take exponential time. */
  private static final int MAX_INCLUDE_COUNT = 500_000;

  private static final long MAX_FILE_BYTES = 1 << 30;

  /** Bounds the memory of a small manifest whose variables double at each level. */
  private static final long MAX_EXPANSION_FACTOR = 100;

  private static final Pattern POOL_DEPTH = Pattern.compile("[0-9]{1,9}");

  private final Path buildDirectory;
  private final List<NinjaEdge> edges = new ArrayList<>();
  private final Map<String, NinjaEdge> producers = new HashMap<>();
  private final List<String> defaultTargets = new ArrayList<>();
  private final Map<String, Integer> poolDepths = new HashMap<>(Map.of("console", 1));
  private final Map<Path, FileStatus> files = new HashMap<>();
  private final Set<String> directoryInputs = new HashSet<>();

  /** Most paths and compiler flags appear in many edges, and are stored once. */
  private final Map<String, String> knownPaths = new HashMap<>();

  private final Map<String, String> knownValues = new HashMap<>();

  private int includeCount;
  private long expansionBudget = 2L * Template.MAX_EXPANDED_LENGTH;

  private ManifestParser(Path buildDirectory) {
    this.buildDirectory = buildDirectory;
  }

  /** Parses {@code manifestName}, which like its includes is relative to {@code buildDirectory}. */
  static NinjaManifest parseManifest(Path buildDirectory, String manifestName) throws IOException {
    ManifestParser parser = new ManifestParser(buildDirectory);
    FileScope scope = new FileScope(null);
    scope.rules.put(NinjaRule.PHONY.name(), NinjaRule.PHONY);
    parser.parseFile(manifestName, scope, 0);
    return new NinjaManifest(
        parser.edges,
        parser.defaultTargets,
        parser.poolDepths,
        parser.files,
        parser.directoryInputs,
        scope.getVariable("builddir"));
  }

  private void parseFile(String name, FileScope scope, int depth) throws IOException {
    Path file = buildDirectory.resolve(name);
    long sizeBytes = Files.size(file);
    if (!Files.isRegularFile(file) || sizeBytes > MAX_FILE_BYTES) {
      throw new InvalidTreeException(
          file + " is not a regular file of at most " + MAX_FILE_BYTES + " bytes");
    }
    if (!files.containsKey(file)) {
      files.put(file, FileStatus.readStatus(file.toRealPath()));
    }
    expansionBudget += MAX_EXPANSION_FACTOR * sizeBytes;
    ManifestLexer lexer = new ManifestLexer(file, new String(Files.readAllBytes(file), UTF_8));
    while (!lexer.isAtEnd()) {
      ManifestLocation location = lexer.getLocation();
      if (lexer.acceptIndentation()) {
        throw location.createError("an indented line must follow a build, rule or pool statement");
      }
      String keyword = lexer.readName("a statement");
      switch (keyword) {
        case "build" -> parseEdge(lexer, scope, location);
        case "rule" -> parseRule(lexer, scope, location);
        case "pool" -> parsePool(lexer, scope, location);
        case "default" -> parseDefaults(lexer, scope, location);
        case "include" -> parseInclude(lexer, scope, depth, location);
        case "subninja" -> parseInclude(lexer, new FileScope(scope), depth, location);
        default -> parseVariable(lexer, keyword, scope, location);
      }
    }
  }

  private void parseVariable(
      ManifestLexer lexer, String name, FileScope scope, ManifestLocation location) {
    lexer.expectSymbol("=");
    String value = expandTemplate(lexer.readValue(), scope::getVariable, location);
    if (name.equals("ninja_required_version")
        && NinjaVersion.parseVersion(value).isAfter(SUPPORTED_VERSION)) {
      throw location.createError(
          "ninja_required_version is %s, but the latest supported version is %s"
              .formatted(value, SUPPORTED_VERSION));
    }
    scope.variables.put(name, value);
  }

  private void parseInclude(
      ManifestLexer lexer, FileScope scope, int depth, ManifestLocation location) {
    List<Template> paths = lexer.readPaths();
    lexer.expectEndOfLine();
    if (paths.size() != 1) {
      throw location.createError("expected one path to include, found " + paths.size());
    }
    if (depth == MAX_INCLUDE_DEPTH) {
      throw location.createError("includes form a cycle or nest deeper than " + MAX_INCLUDE_DEPTH);
    }
    if (++includeCount > MAX_INCLUDE_COUNT) {
      throw location.createError("the manifest includes more than " + MAX_INCLUDE_COUNT + " files");
    }
    String name = paths.getFirst().expandVariables(scope::getVariable, location);
    try {
      parseFile(name, scope, depth + 1);
    } catch (IOException | InvalidPathException e) {
      throw location.createError("cannot read \"" + name + "\": " + e);
    }
  }

  /** Reads the end of a statement's first line and its indented variables. */
  private static Map<String, Template> readVariables(ManifestLexer lexer) {
    lexer.expectEndOfLine();
    Map<String, Template> variables = new HashMap<>();
    while (lexer.acceptIndentation()) {
      String name = lexer.readName("a variable name");
      lexer.expectSymbol("=");
      variables.put(name, lexer.readValue());
    }
    return variables;
  }

  private static void parseRule(ManifestLexer lexer, FileScope scope, ManifestLocation location) {
    String name = lexer.readName("a rule name");
    Map<String, Template> variables = readVariables(lexer);
    for (String variable : variables.keySet()) {
      if (!NinjaRule.VARIABLE_NAMES.contains(variable)) {
        throw location.createError(
            "rule \"" + name + "\" has the unknown variable \"" + variable + "\"");
      }
    }
    Predicate<String> isSet =
        variable -> !variables.getOrDefault(variable, new Template(List.of())).isEmpty();
    if (!isSet.test("command")) {
      throw location.createError("rule \"" + name + "\" has no command");
    }
    if (isSet.test("rspfile") != isSet.test("rspfile_content")) {
      throw location.createError("rule \"" + name + "\" needs both rspfile and rspfile_content");
    }
    if (scope.rules.putIfAbsent(name, new NinjaRule(name, variables)) != null) {
      throw location.createError("duplicate rule \"" + name + "\"");
    }
  }

  private void parsePool(ManifestLexer lexer, FileScope scope, ManifestLocation location) {
    String name = lexer.readName("a pool name");
    Map<String, Template> variables = readVariables(lexer);
    Template template = variables.get("depth");
    String depth =
        template == null ? "" : template.expandVariables(scope::getVariable, location).strip();
    if (variables.size() != 1 || !POOL_DEPTH.matcher(depth).matches()) {
      throw location.createError(
          "pool \"" + name + "\" must have one variable, depth, with a non-negative integer");
    }
    if (poolDepths.putIfAbsent(name, Integer.parseInt(depth)) != null) {
      throw location.createError("duplicate pool \"" + name + "\"");
    }
  }

  private void parseDefaults(ManifestLexer lexer, FileScope scope, ManifestLocation location) {
    List<Template> targets = lexer.readPaths();
    lexer.expectEndOfLine();
    if (targets.isEmpty()) {
      throw location.createError("a default statement needs a target");
    }
    for (Template template : targets) {
      String target =
          FileTrees.canonicalizePath(template.expandVariables(scope::getVariable, location));
      if (!knownPaths.containsKey(target)) {
        throw location.createError("unknown default target \"" + target + "\"");
      }
      defaultTargets.add(target);
    }
  }

  private void parseEdge(ManifestLexer lexer, FileScope scope, ManifestLocation location) {
    List<Template> outputs = lexer.readPaths();
    List<Template> implicitOutputs = readPathsAfter(lexer, "|");
    lexer.expectSymbol(":");
    String ruleName = lexer.readName("a rule name");
    NinjaRule rule =
        scope
            .findRule(ruleName)
            .orElseThrow(() -> location.createError("unknown rule \"" + ruleName + "\""));
    List<Template> inputs = lexer.readPaths();
    List<Template> implicitInputs = readPathsAfter(lexer, "|");
    List<Template> orderOnlyInputs = readPathsAfter(lexer, "||");
    List<Template> validations = readPathsAfter(lexer, "|@");

    // An edge's variables see the file's but not each other. Its paths see both.
    Map<String, String> variables = new HashMap<>();
    readVariables(lexer)
        .forEach(
            (name, template) ->
                variables.put(
                    name,
                    knownValues.computeIfAbsent(
                        expandTemplate(template, scope::getVariable, location), value -> value)));
    UnaryOperator<String> pathVariables =
        name -> variables.getOrDefault(name, scope.getVariable(name));
    Function<List<Template>, List<String>> expand =
        templates -> expandPaths(templates, pathVariables, location);
    EdgePaths paths =
        new EdgePaths(
            expand.apply(outputs),
            expand.apply(implicitOutputs),
            expand.apply(inputs),
            expand.apply(implicitInputs),
            expand.apply(orderOnlyInputs),
            expand.apply(validations));
    addEdge(new NinjaEdge(rule, paths, variables, scope, location));
  }

  private List<String> expandPaths(
      List<Template> templates, UnaryOperator<String> variables, ManifestLocation location) {
    String[] paths = new String[templates.size()];
    for (int index = 0; index < paths.length; index++) {
      paths[index] =
          internPath(expandTemplate(templates.get(index), variables, location), location);
    }
    return List.of(paths);
  }

  /** Expands a value that stays in memory. */
  private String expandTemplate(
      Template template, UnaryOperator<String> variables, ManifestLocation location) {
    String value = template.expandVariables(variables, location);
    expansionBudget -= value.length();
    if (expansionBudget < 0) {
      throw location.createError(
          "the variables expand to more than "
              + MAX_EXPANSION_FACTOR
              + " times the size of the manifest");
    }
    return value;
  }

  private static List<Template> readPathsAfter(ManifestLexer lexer, String symbol) {
    return lexer.acceptSymbol(symbol) ? lexer.readPaths() : List.of();
  }

  private String internPath(String path, ManifestLocation location) {
    if (path.isEmpty()) {
      throw location.createError("a path expands to the empty string");
    }
    if (path.endsWith("/")) {
      directoryInputs.add(FileTrees.canonicalizePath(path));
    }
    String known = knownPaths.get(path);
    return known != null
        ? known
        : knownPaths.computeIfAbsent(FileTrees.canonicalizePath(path), canonical -> canonical);
  }

  private void addEdge(NinjaEdge edge) {
    List<String> outputs = edge.getPaths().listOutputs();
    if (outputs.isEmpty()) {
      throw edge.getLocation().createError("a build statement needs an output");
    }
    String pool = edge.expandVariable("pool");
    if (!pool.isEmpty() && !poolDepths.containsKey(pool)) {
      throw edge.getLocation().createError("unknown pool \"" + pool + "\"");
    }
    for (String output : outputs) {
      NinjaEdge other = producers.putIfAbsent(output, edge);
      if (other != null) {
        throw edge.createDuplicateOutputError(output, other);
      }
    }
    edges.add(edge);
  }
}
