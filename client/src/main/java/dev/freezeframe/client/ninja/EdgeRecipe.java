package dev.freezeframe.client.ninja;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.workflow.ninja.BuildEdge;
import dev.freezeframe.workflow.ninja.NinjaEdge;
import java.util.TreeMap;

/** The expanded command and response file of an edge. */
record EdgeRecipe(String command, String responseFile, String responseFileContent) {
  static EdgeRecipe expandRecipe(BuildEdge edge) {
    NinjaEdge statement = edge.statement();
    if (!statement.expandPathVariable("dyndep").isEmpty()) {
      throw statement
          .getLocation()
          .createError("\"" + edge.getName() + "\" uses dyndep, which is not supported");
    }
    String deps = statement.expandVariable("deps");
    if (!deps.isEmpty() && !deps.equals("gcc")) {
      throw statement
          .getLocation()
          .createError(
              "\"" + edge.getName() + "\" uses deps = " + deps + ", but only gcc is supported");
    }
    String command = statement.expandVariable("command");
    return new EdgeRecipe(
        command.isBlank() ? "true" : command,
        statement.expandPathVariable("rspfile"),
        statement.expandVariable("rspfile_content"));
  }

  /** Covers the labels too, so that no build mixes the outputs of two compilers. */
  ByteString computeHash(BuildOptions options) {
    String text =
        String.join(
            "\0",
            command,
            responseFileContent,
            new TreeMap<>(options.environment()).toString(),
            new TreeMap<>(options.labels()).toString());
    return Digests.computeDigest(ByteString.copyFromUtf8(text)).getSha256();
  }
}
