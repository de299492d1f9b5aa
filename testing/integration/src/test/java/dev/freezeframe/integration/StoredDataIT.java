package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.client.OpenRunClient;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts a cluster on the data that {@code testing/create-stored-data} archived for a release. */
class StoredDataIT {
  /** The processes of a frozen task end with its worker, which changes these fields. */
  private static final Set<String> LIVE_TASK_FIELDS =
      Set.of("state", "elapsed_ms", "waiting_on", "waiting_detail");

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--set", "cluster.id=stored-data");

  static List<Path> listArchives() throws IOException {
    return LocalFiles.listChildren(
        CommandRunner.findRepositoryRoot().resolve("testing/stored-data"));
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void reportsAndContinuesEveryRun(Path archive) throws IOException {
    replaceData(archive);

    List<String> storedStates = new ArrayList<>();
    for (Path reportDirectory :
        LocalFiles.listChildren(cluster.getDirectory().resolve("reports"))) {
      TestRun run = new TestRun(cluster, reportDirectory.getFileName().toString());
      for (String resource : List.of("tasks", "history", "artifacts")) {
        checkReport(run, resource, reportDirectory.resolve(resource + ".json"));
      }
      String state = run.getState().replace("partially_frozen", "frozen");
      String firstTask = run.readResource("tasks").at("/tasks/0/task").asText();
      storedStates.add(state);
      switch (firstTask) {
        case "compile" -> continueWorkflow(run, state.equals("frozen"));
        case "sender" -> continueReplay(run, state.equals("frozen"));
        case "appended" -> continueOpenRun(run, state.equals("frozen"));
        case "broken" -> assertThat(state).isEqualTo("failed");
        default -> continueBuild(run, state.equals("frozen"));
      }
    }
    // Each run but the failed one belongs to a pair of a succeeded and a frozen run.
    assertThat(storedStates).hasSizeGreaterThanOrEqualTo(9);
    assertThat(storedStates).filteredOn("frozen"::equals).hasSize(storedStates.size() / 2);
  }

  private void replaceData(Path archive) throws IOException {
    Path directory = cluster.getDirectory();
    cluster.getCli().run("local", "stop", "--directory", directory).expectSuccess();
    for (String node : List.of("coordinator-1", "worker-1", "worker-2")) {
      LocalFiles.deleteRecursively(directory.resolve(node).resolve("data"));
    }
    CommandRunner.forProgram("tar").run("-xzf", archive, "-C", directory).expectSuccess();
    cluster.start();
  }

  /** A later release may add fields, but reports the stored ones unchanged. */
  private static void checkReport(TestRun run, String resource, Path storedReport) {
    JsonNode expectedRows =
        CommandRunner.forProgram("cat").run(storedReport).parseJson().required(resource);
    JsonNode actualRows = run.readResource(resource).required(resource);
    assertThat(actualRows).as("%s of %s", resource, run.id()).hasSameSizeAs(expectedRows);
    for (int index = 0; index < expectedRows.size(); index++) {
      JsonNode expectedRow = expectedRows.get(index);
      boolean wasLive = expectedRow.path("state").asText("").equals("frozen");
      for (var field : expectedRow.properties()) {
        if (!wasLive || !LIVE_TASK_FIELDS.contains(field.getKey())) {
          assertThat(actualRows.get(index).get(field.getKey()))
              .as("%s of %s in %s", field.getKey(), expectedRow, run.id())
              .isEqualTo(field.getValue());
        }
      }
    }
  }

  private static void continueWorkflow(TestRun run, boolean isFrozen) {
    if (isFrozen) {
      run.runJson("restart", "link", "--env", "OBJECT=obj/main.o");
      run.resumeThroughApi();
      run.waitUntilSucceeded();
    }
    assertThat(run.readArtifact("app").lines()).containsExactly("source", run.id());
    assertThat(readLog(run, "report")).isEqualTo("compiled\n");
  }

  private static void continueBuild(TestRun run, boolean isFrozen) {
    if (isFrozen) {
      run.runJson("break", "--delete", 1);
      run.resumeThroughApi();
    } else {
      run.restartThroughApi("sorted");
    }
    run.waitUntilSucceeded();
    assertThat(readLog(run, "count")).isEqualTo("600\n");
  }

  private static void continueReplay(TestRun run, boolean isFrozen) {
    if (isFrozen) {
      run.resumeThroughApi();
      run.waitUntilSucceeded();
    }
    assertThat(readLog(run, "receiver")).isEqualTo("first\nsecond\n");
  }

  private static void continueOpenRun(TestRun run, boolean isFrozen) {
    if (isFrozen) {
      run.resumeThroughApi();
      new OpenRunClient(run.cluster().getClient().getConnection()).closeRun(run.id(), 1);
      run.waitUntilSucceeded();
    }
    assertThat(readLog(run, "appended")).isEqualTo("grown\n");
  }

  private static String readLog(TestRun run, String task) {
    return run.cluster().getCli().run("logs", run.id(), task).expectSuccess().stdout();
  }
}
