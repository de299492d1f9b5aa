package dev.freezeframe.workflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.everit.json.schema.Schema;
import org.everit.json.schema.loader.SchemaLoader;
import org.json.JSONObject;
import org.json.JSONTokener;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkflowSchemaTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | "run": "x", "inputs": ["w.json"], "outputs": "out", "needs": [], "sends_to": null
          true  | "run": "x", "env": {"A": 1}, "timeout": "1h30m", "estimated_duration": "1.5s"
          true  | "run": "x", "speculate": true
          false | "run": "x", "speculate": "often"
          true  | "run": "x", "retries": 100, "resources": {"cpus": 0.5, "memory": "2 GiB"}
          true  | "run": "x", "resources": {"labels": {"cc": "14"}, "pool": "link"}
          true  | "run": "x", "on_pause": "continue"
          false | "run": "x", "on_pause": "defer"
          false | "outputs": ["out"]
          false | "run": " "
          false | "run": "x", "command": "x"
          false | "run": "x", "timeout": 30
          false | "run": "x", "retries": 101
          false | "run": "x", "env": ["A=1"]
          false | "run": "x", "resources": {"cpus": 0}
          false | "run": "x", "resources": {"memory": "2G"}
          """)
  void schemaAndReaderAgree(boolean expectedValid, String taskKeys) throws IOException {
    String json =
        "{\"x-note\": 1, \"pools\": {\"link\": 2}, \"tasks\": {\"a\": {" + taskKeys + "}}}";
    Path file = Files.writeString(directory.resolve("w.json"), json);
    Schema schema;
    try (InputStream input = Workflow.class.getResourceAsStream("/workflow.schema.json")) {
      schema = SchemaLoader.load(new JSONObject(new JSONTokener(input)));
    }

    assertThat(catchThrowable(() -> schema.validate(new JSONObject(json))) == null)
        .isEqualTo(expectedValid);
    assertThat(catchThrowable(() -> WorkflowReader.read(file)) == null).isEqualTo(expectedValid);
  }
}
