package dev.freezeframe.ninja.manifest;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Parses a dyndep file, in which a command names further inputs and outputs of other edges. */
public final class DyndepParser {
  /** What a dyndep file adds to one edge. */
  public record Dyndeps(List<String> implicitInputs, List<String> implicitOutputs) {}

  private static final String VERSION_VARIABLE = "ninja_dyndep_version";
  private static final NinjaVersion SUPPORTED_VERSION = new NinjaVersion(1, 0);

  private final String buildDirectory;
  private final ManifestLexer lexer;

  private DyndepParser(String buildDirectory, ManifestLexer lexer) {
    this.buildDirectory = buildDirectory;
    this.lexer = lexer;
  }

  /**
   * Returns the statements of {@code text} by the output that identifies their edge, which is
   * usually its first. All paths are in the form of {@link NinjaPaths#unifyPath}.
   *
   * @param path the dyndep file, which an error names with the line and the cause
   */
  public static Map<String, Dyndeps> parseDyndeps(String buildDirectory, String path, String text) {
    Path file = Path.of(buildDirectory).resolve(path);
    return new DyndepParser(buildDirectory, new ManifestLexer(file, text)).parseFile();
  }

  public static String describeDuplicateOutput(String output) {
    return "more than one edge produces \"" + output + "\"";
  }

  private Map<String, Dyndeps> parseFile() {
    ManifestLocation versionLocation = lexer.getLocation();
    String version = readVariable(VERSION_VARIABLE);
    if (!NinjaVersion.parseVersion(version).equals(SUPPORTED_VERSION)) {
      throw versionLocation.createError(
          VERSION_VARIABLE
              + " is \""
              + version
              + "\", but only "
              + SUPPORTED_VERSION
              + " is supported");
    }
    Map<String, Dyndeps> statements = new LinkedHashMap<>();
    Set<String> implicitOutputs = new HashSet<>();
    while (!lexer.isAtEnd()) {
      ManifestLocation location = lexer.getLocation();
      lexer.expectName("build");
      List<String> outputs = readPaths();
      if (outputs.size() != 1) {
        throw location.createError("expected one explicit output, found " + outputs.size());
      }
      Dyndeps dyndeps = parseDyndeps();
      if (statements.put(outputs.getFirst(), dyndeps) != null) {
        throw location.createError("\"" + outputs.getFirst() + "\" has more than one statement");
      }
      for (String output : new LinkedHashSet<>(dyndeps.implicitOutputs())) {
        if (!implicitOutputs.add(output)) {
          throw location.createError(describeDuplicateOutput(output));
        }
      }
    }
    return statements;
  }

  private Dyndeps parseDyndeps() {
    List<String> implicitOutputs = readImplicitPaths();
    lexer.expectSymbol(":");
    lexer.expectName("dyndep");
    List<String> implicitInputs = readImplicitPaths();
    lexer.expectEndOfLine();
    if (lexer.acceptIndentation()) {
      // Outputs are always compared by content, so the value has no effect.
      var _ = readVariable("restat");
    }
    return new Dyndeps(implicitInputs, implicitOutputs);
  }

  private String readVariable(String name) {
    ManifestLocation location = lexer.getLocation();
    lexer.expectName(name);
    lexer.expectSymbol("=");
    return lexer.readValue().expandVariables(_ -> "", location);
  }

  private List<String> readImplicitPaths() {
    return lexer.acceptSymbol("|") ? readPaths() : List.of();
  }

  private List<String> readPaths() {
    ManifestLocation location = lexer.getLocation();
    return lexer.readPaths().stream()
        .map(path -> NinjaPaths.unifyPath(buildDirectory, path.expandVariables(_ -> "", location)))
        .toList();
  }
}
