package dev.freezeframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
  private final ByteArrayOutputStream standardOutput = new ByteArrayOutputStream();
  private final ByteArrayOutputStream standardError = new ByteArrayOutputStream();

  @TempDir Path directory;

  @Test
  void everyCommandHasHelp() {
    for (String name : Subcommands.NAMES) {
      assertThat(runCommand(name, "--help")).as(name).isZero();
      assertThat(standardOutput.toString(UTF_8)).contains("Usage: freezeframe " + name);
    }
  }

  @Test
  void helpCommandDescribesAnotherCommand() {
    assertThat(runCommand("help", "pause")).isZero();
    assertThat(standardOutput.toString(UTF_8)).contains("--ttl");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --json                                         | a command is required
          stauts r-1 --json                              | stauts
          status --json                                  | RUN
          pause r-1 --timeout 5 --json                   | with a unit
          status r-1 --json --config missing.json        | missing.json: no such file
          --json --config missing.json status r-1        | missing.json: no such file
          validate missing.yaml --json                   | missing.yaml: no such file
          """)
  void invalidInputGivesOneJsonDocumentAndExitCode2(String commandLine, String cause)
      throws IOException {
    assertThat(runCommand(commandLine.split(" "))).isEqualTo(2);

    assertThat(Json.read(standardOutput.toByteArray(), JsonNode.class).get("message").asText())
        .contains(cause);
  }

  @Test
  void jsonOptionWithAValuePrintsJson() throws IOException {
    assertThat(runCommand("validate", "missing.yaml", "--json=true")).isEqualTo(2);
    assertThat(Json.read(standardOutput.toByteArray(), JsonNode.class).path("message").asText())
        .contains("missing.yaml");
  }

  @Test
  void submitReportsInvalidFileBeforeInvalidConfiguration() throws IOException {
    Path file = Files.writeString(directory.resolve("w.yaml"), "tasks: {a: {}}");
    assertThat(runCommand("submit", file.toString(), "--config", "missing.json")).isEqualTo(2);
    assertThat(standardError.toString(UTF_8)).contains("w.yaml:1").doesNotContain("missing.json");

    Files.writeString(file, "tasks: {a: {run: ls}}");
    assertThat(runCommand("submit", file.toString(), "--config", "missing.json")).isEqualTo(2);
    assertThat(standardError.toString(UTF_8)).contains("missing.json: no such file");
  }

  @Test
  void runRefusesAnUnusableOutputDirectoryBeforeItSubmits() throws IOException {
    Path file =
        Files.writeString(directory.resolve("w.yaml"), "tasks: {a: {run: ls, outputs: [x]}}");

    int exitCode =
        runCommand(
            "run",
            file.toString(),
            "--output-directory",
            file + "/out",
            "--config",
            "missing.json");

    assertThat(exitCode).isEqualTo(2);
    assertThat(standardError.toString(UTF_8)).contains(file + " is not a writable directory");
  }

  @Test
  void runRefusesInvalidFileAndEscapesItsText() throws IOException {
    Path file = Files.writeString(directory.resolve("w.yaml"), "tasks:\n  \"\\e[2J\": {}");

    assertThat(runCommand("run", file.toString())).isEqualTo(2);

    assertThat(standardOutput.size()).isZero();
    assertThat(standardError.toString(UTF_8))
        .isEqualTo("error: " + file + ":2: task \"\\x1b[2J\": missing required key \"run\"\n");
  }

  private int runCommand(String... arguments) {
    return Main.run(
        new PrintStream(standardOutput, true, UTF_8),
        new PrintStream(standardError, true, UTF_8),
        arguments);
  }
}
