package dev.freezeframe.workflow;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InvalidWorkflowTest {
  @TempDir Path directory;

  /** Each case is the task on line 4, after the valid tasks {@code a} and {@code b}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          c: {run: x, input: [f]}                | unknown key "input"
          c: {run: x, resources: {cpu: 1}}       | unknown key "cpu"
          a: {run: x}                            | duplicate task "a", first defined on line 2
          c: {run: x, run: y}                    | duplicate key "run"
          c: {outputs: [f]}                      | missing required key "run"
          c: {run: }                             | the command is empty
          c: {run: [cc, main.c]}                 | "run" must be text, but is a list
          c: {run: ! grep x}                     | is a YAML tag
          c: {run: "x\\0"}                       | the command contains a NUL character
          c: {run: x, needs: [c]}                | dependency cycle: c -> c
          c: {run: x, needs: [A]}                | unknown task "A" in needs
          c: {run: x, sends_to: [d]}             | unknown task "d" in sends_to
          c: {run: x, inputs: [f]}               | missing input "f"
          c: {run: x, inputs: [obj/]}            | such as output "obj/a" of task "a"
          c: {run: x, inputs: [src/*.c]}         | patterns are not expanded
          c: {run: x, inputs: [*c]}              | alias "*c" has no earlier anchor
          c: {run: x, outputs: [./obj/a]}        | two producers: it is also an output of task "a"
          c: {run: x, outputs: [obj/a/f]}        | it is inside output "obj/a" of task "a"
          c: {run: x, outputs: [f/../../g]}      | leaves the directory
          c: {run: x, outputs: [.]}              | path "." is not
          c: {run: x, inputs: [/usr/include]}    | is absolute
          c: {run: x, needs: [b], sends_to: [a]} | channel to its own dependency ancestor "a"
          c: {run: x, timeout: 30}               | with a unit
          c: {run: x, timeout: 0s}               | the timeout in milliseconds is 0
          c: {run: x, retries: 101}              | retries is 101, outside the limits of 0 to 100
          c: {run: x, retries: -1}               | expected an integer
          c: {run: x, resources: {cpus: 0}}      | outside the limits of 0.001 to 4096
          c: {run: x, resources: {memory: 2G}}   | expected a size such as
          c: {run: x, resources: {pool: link}}   | unknown pool "link"
          c: {run: x, env: {A=B: 1}}             | environment variable "A=B"
          c: {run: x, env: {log.level: 1}}       | environment variable "log.level"
          c: {run: x, host_paths: [tmp/sdk]}     | the host path "tmp/sdk" is not absolute
          c: {run: x]                            | invalid YAML
          """)
  void namesFileLineAndCause(String task, String cause) throws IOException {
    String yaml = "tasks:\n  a: {run: x, outputs: [obj/a]}\n  b: {run: x, needs: [a]}\n  " + task;

    assertRefused("w.yaml", yaml, 4, cause);
  }

  @Test
  void namesANoBreakSpaceAfterAKey() throws IOException {
    assertRefused(
        "w.yaml", "name:\u00a0w\ntasks: {a: {run: x}}", 2, "line 1 contains a no-break space");
  }

  @Test
  void showsCycleThroughFiles() throws IOException {
    String yaml =
        """
        tasks:
          outside: {run: x, needs: [a]}
          a: {run: x, inputs: [b.out]}
          b: {run: x, outputs: [b.out], needs: [c]}
          c: {run: x, needs: [a]}
        """;

    assertRefused("w.yaml", yaml, 3, "dependency cycle: a -> b -> c -> a");
  }

  @Test
  void refusesOldOutputInsideInputDirectory() throws IOException {
    Files.createFile(Files.createDirectory(directory.resolve("obj")).resolve("a.o"));
    String yaml = "tasks:\n  a: {run: x, outputs: [obj/a.o]}\n  b: {run: x, inputs: [obj]}";

    assertRefused("w.yaml", yaml, 3, "contains an old copy of output \"obj/a.o\" of task \"a\"");
  }

  @Test
  void refusesInvalidDocuments() throws IOException {
    assertRefused("w.yaml", "# nothing\n", 1, "the file is empty");
    assertRefused("w.yaml", "name: x\ntasks:\n", 2, "has 0 tasks");
    assertRefused("w.yaml", "name: x\n", 1, "missing required key \"tasks\"");
    assertRefused("w.yaml", "name: x\n---\nname: y\n", 3, "more than one YAML document");
    assertRefused("w.json", "{\n\"tasks\" {}}", 2, "invalid JSON");
    assertRefused("w.json", "{}\n{}", 2, "more than one JSON document");
  }

  @ParameterizedTest
  @ValueSource(strings = {"w.yaml", "w.json"})
  void limitsNesting(String fileName) throws IOException {
    assertRefused(fileName, "[".repeat(100_000), 1, "nesting exceeds the limit of 32 levels");
  }

  @Test
  void limitsAliasExpansion() throws IOException {
    StringBuilder yaml = new StringBuilder("x-0: &level0 text\n");
    for (int level = 1; level < 30; level++) {
      yaml.append(
          "x-%d: &level%d [%s]\n"
              .formatted(level, level, ("*level" + (level - 1) + ", ").repeat(10)));
    }

    assertRefused("w.yaml", yaml.toString(), 9, "with aliases expanded");
  }

  @Test
  void limitsFileSize() throws IOException {
    Path file = directory.resolve("w.yaml");
    try (RandomAccessFile sparseFile = new RandomAccessFile(file.toFile(), "rw")) {
      sparseFile.setLength(WorkflowLimits.MAX_FILE_BYTES + 1L);
    }

    assertThatThrownBy(() -> WorkflowReader.read(file)).hasMessageEndingWith("limit of 256 MiB");
  }

  private void assertRefused(String fileName, String text, int line, String cause)
      throws IOException {
    Path file = Files.writeString(directory.resolve(fileName), text);
    assertThatThrownBy(() -> WorkflowReader.read(file))
        .isInstanceOf(InvalidWorkflowException.class)
        .hasMessageStartingWith(file + ":" + line + ": ")
        .hasMessageContaining(cause);
  }
}
