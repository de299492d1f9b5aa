package dev.freezeframe.workflow;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.OnPause;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkflowReaderTest {
  private static final String BUILD =
      """
      name: release
      tasks:
        compile/main:
          run: |
            cc -c src/main.c \\
              -o obj/main.o
          inputs: [src/main.c, include/]
          outputs: [obj/main.o]

        link/app:
          run: cc obj/main.o -o bin/app $LIBS
          inputs: [./obj//main.o]
          outputs: [bin/]
          env: {LIBS: -lm}
          timeout: 1m30s
          retries: 2
          resources: {cpus: 5E-01, memory: 2GiB}
        tést:
          run: bin/app
          inputs: [bin/app]
          needs: [compile/main]
          sends_to: [report]
        report: {run: cat, on_pause: rerun}
      """;

  @TempDir Path directory;

  @BeforeEach
  void createSources() throws IOException {
    Files.createDirectories(directory.resolve("include"));
    Files.createDirectories(directory.resolve("src"));
    Files.createFile(directory.resolve("src/main.c"));
  }

  @Test
  void resolvesInputsAndParsesQuantities() throws IOException {
    WorkflowPlan plan = readPlan(BUILD);

    assertThat(plan.getSettings().getName()).isEqualTo("release");
    assertThat(plan.getTasks(0).getSourcesList())
        .extracting(FileEntry::getPath)
        .containsExactly("src/main.c", "include");
    TaskPlan link = plan.getTasks(1);
    assertThat(link.getArtifactInputsList())
        .containsExactly(ArtifactInput.newBuilder().setProducer(0).setPath("obj/main.o").build());
    assertThat(link.getTimeoutMs()).isEqualTo(90_000);
    assertThat(link.getRetries()).isEqualTo(2);
    assertThat(link.getRequirements())
        .isEqualTo(Requirements.newBuilder().setMilliCpus(500).setMemoryBytes(2L << 30).build());
    assertThat(plan.getTasks(2).getDependenciesList()).containsExactly(0, 1);
    assertThat(plan.getTasks(2).getReceiversList()).containsExactly(3);
    assertThat(plan.getTasks(3).getOnPause()).isEqualTo(OnPause.ON_PAUSE_RERUN);
  }

  @Test
  void ignoresHowTheFileWasSaved() throws IOException {
    WorkflowPlan expected = readPlan(BUILD);

    assertThat(readPlan(BUILD.replace("\n", "\r\n"))).isEqualTo(expected);
    assertThat(readPlan("\ufeff" + BUILD)).isEqualTo(expected);
    assertThat(readPlan("\n---\n" + BUILD + "---\n")).isEqualTo(expected);
    assertThat(readPlan(Files.writeString(directory.resolve("w.yaml"), BUILD, UTF_16)))
        .isEqualTo(expected);
  }

  @Test
  void keepsUnquotedScalarsAsTyped() throws IOException {
    TaskPlan task =
        readPlan("tasks: {007: {run: true, retries: 010, env: {A: no, B: 1.10, C: , D: null}}}")
            .getTasks(0);

    assertThat(task.getName()).isEqualTo("007");
    assertThat(task.getCommand()).isEqualTo("true");
    assertThat(task.getRetries()).isEqualTo(10);
    assertThat(task.getEnvironmentMap())
        .isEqualTo(Map.of("A", "no", "B", "1.10", "C", "", "D", "null"));
  }

  @Test
  void refusesNullAsAListOfTasksIfATaskHasThatId() throws IOException {
    String workflow = "tasks: {%s: {run: x}, b: {run: x, needs: %s}}";
    assertThatThrownBy(() -> readPlan(workflow.formatted("null", "null")))
        .hasMessageContaining("null is ambiguous");
    assertThat(readPlan(workflow.formatted("null", "[\"null\"]")).getTasks(1).getDependenciesList())
        .containsExactly(0);
    assertThat(readPlan(workflow.formatted("a", "null")).getTasks(1).getDependenciesList())
        .isEmpty();
  }

  @Test
  void mergesKeysWithOwnKeysFirst() throws IOException {
    WorkflowPlan merged =
        readPlan(
            """
            x-first: &first {retries: 1, run: first}
            x-second: &second {retries: 2, timeout: 5s}
            tasks:
              a: {<<: [*first, *second], run: own}
            """);

    assertThat(merged).isEqualTo(readPlan("tasks: {a: {run: own, retries: 1, timeout: 5s}}"));
  }

  @Test
  void readsJsonWithTabsAndByteOrderMark() throws IOException {
    Path file = directory.resolve("workflow.json");
    Files.writeString(
        file, "\ufeff{\n\t\"tasks\": {\"a\\/b\": {\"run\": \"x\", \"env\": {\"V\": 1.10}}}}");

    assertThat(readPlan(file)).isEqualTo(readPlan("tasks: {a/b: {run: x, env: {V: 1.10}}}"));
  }

  @Test
  void overlaysListedOutputOnSourceDirectory() throws IOException {
    Files.createFile(directory.resolve("include/version.h"));

    TaskPlan compile =
        readPlan(
                """
                tasks:
                  generate: {run: x, inputs: include, outputs: include/version.h}
                  compile: {run: x, inputs: [include, include/version.h, src, src/main.c]}
                """)
            .getTasks(1);

    assertThat(compile.getSourcesList())
        .extracting(FileEntry::getPath)
        .containsExactly("include", "src");
    assertThat(compile.getDependenciesList()).containsExactly(0);
  }

  @Test
  void expandsCurrentDirectoryInput() throws IOException {
    assertThat(readPlan("tasks: {a: {run: x, inputs: [.]}}").getTasks(0).getSourcesList())
        .extracting(FileEntry::getPath)
        .containsExactly("include", "src", "workflow.yaml");
  }

  @Test
  void reportsLineRangeOfEachTask() throws IOException {
    assertThat(WorkflowReader.readOutlines(Files.writeString(directory.resolve("w.yaml"), BUILD)))
        .extracting(TaskOutline::task, TaskOutline::firstLine, TaskOutline::lastLine)
        .containsExactly(
            tuple("compile/main", 3, 8),
            tuple("link/app", 10, 17),
            tuple("tést", 18, 22),
            tuple("report", 23, 23));
  }

  @Test
  void readsAJsonFileWithManySimilarTaskIds() throws IOException {
    StringJoiner tasks = new StringJoiner(",", "{\"tasks\": {", "}}");
    for (int index = 0; index < 30_000; index++) {
      tasks.add(
          "\"test/matrix/config%02d/suite%02d/shard%02d/run\": {\"run\": \"true\"}"
              .formatted(index / 1000, index / 40 % 25, index % 40));
    }

    assertThat(
            readPlan(Files.writeString(directory.resolve("w.json"), tasks.toString()))
                .getTasksCount())
        .isEqualTo(30_000);
  }

  @Test
  void inputBehindAnUploadedLinkNeedsItsTargetAmongTheInputs() throws IOException {
    Files.createSymbolicLink(directory.resolve("include/relative"), Path.of("../src"));
    Files.createSymbolicLink(directory.resolve("include/absolute"), directory.resolve("src"));
    String workflow = "tasks: {a: {run: x, inputs: [%s/main.c]}}";

    for (String inputs :
        List.of("include/absolute", "include, src, include/relative", "., include/relative")) {
      assertThat(readPlan(workflow.formatted(inputs)).getTasks(0).getSourcesList()).isNotEmpty();
    }
    for (String inputs : List.of("include, include/relative", "., include/absolute")) {
      assertThatThrownBy(() -> readPlan(workflow.formatted(inputs)))
          .hasMessageContaining("is behind the symbolic link");
    }
  }

  private WorkflowPlan readPlan(String yaml) throws IOException {
    return readPlan(Files.writeString(directory.resolve("workflow.yaml"), yaml));
  }

  private static WorkflowPlan readPlan(Path file) throws IOException {
    Workflow workflow = WorkflowReader.read(file);
    return workflow.toPlan(
        workflow.getSourcePaths().stream()
            .map(path -> FileEntry.newBuilder().setPath(path).build())
            .toList());
  }
}
