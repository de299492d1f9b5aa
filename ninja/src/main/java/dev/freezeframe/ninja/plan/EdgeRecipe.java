package dev.freezeframe.ninja.plan;

import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.NinjaEdge;
import java.util.List;

/** The expanded command and response file of an edge. */
public record EdgeRecipe(String command, String responseFile, String responseFileContent) {
  private static final List<String> PRECOMPILED_SUFFIXES = List.of(".pch", ".gch", ".pcm");
  private static final List<String> PRECOMPILING_OPTIONS =
      List.of(
          "c-header", "c++-header", "-emit-pch", "-emit-module", "-fmodule-output", "--precompile");

  public static EdgeRecipe expandRecipe(BuildEdge edge) {
    NinjaEdge statement = edge.statement();
    String deps = statement.expandVariable("deps");
    if (!deps.isEmpty() && !deps.equals("gcc")) {
      throw statement
          .getLocation()
          .createError(
              "\"" + edge.getName() + "\" uses deps = " + deps + ", but only gcc is supported");
    }
    String command = statement.getCommand();
    return new EdgeRecipe(
        command.isBlank() ? "true" : command,
        statement.expandPathVariable("rspfile"),
        statement.expandVariable("rspfile_content"));
  }

  /** Returns whether the command writes a precompiled header or module, which embeds times. */
  public boolean embedsTimestamps(BuildEdge edge) {
    return edge.outputs().stream()
            .anyMatch(output -> PRECOMPILED_SUFFIXES.stream().anyMatch(output::endsWith))
        || PRECOMPILING_OPTIONS.stream().anyMatch(command::contains);
  }
}
