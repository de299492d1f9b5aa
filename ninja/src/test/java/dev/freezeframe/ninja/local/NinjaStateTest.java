package dev.freezeframe.ninja.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares with the installed {@code ninja}. */
class NinjaStateTest {
  private static final String MANIFEST =
      """
      builddir = logs
      rule compile
        command = echo 'object: header' > object.d && touch object
        depfile = object.d
        deps = gcc
      rule link
        command = test -e app || touch app
        rspfile = app.rsp
        rspfile_content = $in
        restat = 1
      build object: compile source
      build alias: phony library
      build app | DIRECTORY/app: link alias
      """;

  @TempDir Path directory;
  private BuildGraph graph;

  @BeforeEach
  void writeProject() throws Exception {
    assumeTrue(LocalNinja.findMinorVersion().isPresent(), "ninja is not installed");
    directory = directory.toRealPath();
    Files.writeString(
        directory.resolve("build.ninja"), MANIFEST.replace("DIRECTORY", directory.toString()));
    runScript("touch -d @1000 source header library; touch -d @2000 object; touch -d @500 app");
    graph = BuildGraph.loadGraph(directory, "build.ninja");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "true",
        "touch header",
        "rm header",
        "touch source object",
        "touch library",
        "touch library app",
        "rm app",
        "rm logs/.ninja_deps",
        "truncate -s -3 logs/.ninja_deps",
        "sed -i 's/= $in/= other/' build.ninja"
      })
  void bothFindTheSameRecordedEdgesUpToDate(String change) throws Exception {
    recordEdges();
    assertThat(runScript("ninja -n")).containsExactly("ninja: no work to do.");

    runScript(change);

    graph = BuildGraph.loadGraph(directory, "build.ninja");
    for (String output : List.of("object", "app")) {
      assertThat(new NinjaState(graph).isUpToDate(getEdge(output)))
          .as(output)
          .isEqualTo(runScript("ninja -n " + output).contains("ninja: no work to do."));
    }
  }

  @Test
  void readsAndExtendsTheLogsOfNinja() throws Exception {
    runScript("ninja");
    assertThat(new NinjaState(graph).isUpToDate(getEdge("object"))).isTrue();
    assertThat(new NinjaState(graph).findInputs(getEdge("object")).orElseThrow())
        .containsExactly("source", "header");

    runScript("truncate -s -3 logs/.ninja_deps");
    for (int count = 0; count < 20; count++) {
      recordEdges();
    }

    assertThat(runScript("ninja -n")).containsExactly("ninja: no work to do.");
    assertThat(Files.size(directory.resolve("logs/.ninja_deps"))).isLessThan(200);
  }

  @Test
  void ninjaRunsAnInvalidatedEdge() throws Exception {
    recordEdges();

    new NinjaState(graph).invalidateEdges(List.of(getEdge("object")));

    assertThat(runScript("ninja -n")).singleElement().asString().contains("touch object");
  }

  private void recordEdges() throws IOException {
    new NinjaState(graph)
        .recordExecutions(
            List.of(
                new NinjaState.Execution(getEdge("object"), List.of("header")),
                new NinjaState.Execution(getEdge("app"), List.of())),
            Long.MAX_VALUE);
  }

  private BuildEdge getEdge(String output) {
    return graph.findProducer(output).orElseThrow();
  }

  private List<String> runScript(String script) throws IOException, InterruptedException {
    List<String> lines = new ArrayList<>();
    assertThat(LocalNinja.runCommand(List.of("sh", "-c", script), directory, Map.of(), lines::add))
        .as("%s printed %s", script, lines)
        .isZero();
    return lines;
  }
}
