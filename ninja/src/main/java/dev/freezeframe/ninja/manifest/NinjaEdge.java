package dev.freezeframe.ninja.manifest;

import dev.freezeframe.workflow.InvalidWorkflowException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One build statement. Its rule's variables are expanded on request, with the file's final values.
 */
public final class NinjaEdge {
  private final NinjaRule rule;
  private final boolean isPhony;
  private final EdgePaths paths;
  private final Map<String, String> variables;
  private final FileScope scope;
  private final ManifestLocation location;
  private volatile @Nullable String command;

  NinjaEdge(
      NinjaRule rule,
      EdgePaths paths,
      Map<String, String> variables,
      FileScope scope,
      ManifestLocation location) {
    this.rule = rule;
    this.isPhony = rule.name().equals(NinjaRule.PHONY.name()) && rule.equals(NinjaRule.PHONY);
    this.paths = paths;
    // Ninja gives an edge without variables no scope of its own, so the file's then shadow the
    // rule's.
    this.variables = variables.isEmpty() ? scope.variables : Map.copyOf(variables);
    this.scope = scope;
    this.location = location;
  }

  public boolean isPhony() {
    return isPhony;
  }

  public EdgePaths getPaths() {
    return paths;
  }

  public ManifestLocation getLocation() {
    return location;
  }

  InvalidWorkflowException createDuplicateOutputError(String output, NinjaEdge earlier) {
    return location.createError(
        "\"%s\" is already an output at %s:%d"
            .formatted(output, earlier.location.file(), earlier.location.line()));
  }

  /** Returns the expanded {@code command}, which a build needs several times. */
  public String getCommand() {
    String expanded = command;
    if (expanded == null) {
      expanded = expandVariable("command");
      command = expanded;
    }
    return expanded;
  }

  /**
   * Expands a variable such as {@code command}, with {@code $in} and {@code $out} quoted for a
   * shell.
   */
  public String expandVariable(String name) {
    return expandVariable(name, NinjaPaths::quoteForShell, new LinkedHashSet<>());
  }

  private String expandVariable(
      String name, UnaryOperator<String> quoting, SequencedSet<String> expanding) {
    return switch (name) {
      case "in" -> joinPaths(paths.explicitInputs(), " ", quoting);
      case "in_newline" -> joinPaths(paths.explicitInputs(), "\n", quoting);
      case "out" -> joinPaths(paths.explicitOutputs(), " ", quoting);
      default -> {
        String value = variables.get(name);
        yield value != null ? value : expandRuleVariable(name, quoting, expanding);
      }
    };
  }

  /** Expands {@code depfile}, {@code dyndep} or {@code rspfile}, in which paths are not quoted. */
  public String expandPathVariable(String name) {
    return expandVariable(name, UnaryOperator.identity(), new LinkedHashSet<>());
  }

  private String expandRuleVariable(
      String name, UnaryOperator<String> quoting, SequencedSet<String> expanding) {
    Template template = rule.variables().get(name);
    if (template == null) {
      return scope.getVariable(name);
    }
    if (!expanding.add(name)) {
      throw location.createError(
          "the variables of rule \""
              + rule.name()
              + "\" form a cycle: "
              + String.join(" -> ", expanding)
              + " -> "
              + name);
    }
    String value =
        template.expandVariables(
            reference -> expandVariable(reference, quoting, expanding), location);
    expanding.remove(name);
    return value;
  }

  private static String joinPaths(
      List<String> paths, String separator, UnaryOperator<String> quoting) {
    return paths.size() == 1
        ? quoting.apply(paths.getFirst())
        : paths.stream().map(quoting).collect(Collectors.joining(separator));
  }
}
