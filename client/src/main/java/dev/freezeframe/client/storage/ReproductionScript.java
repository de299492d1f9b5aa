package dev.freezeframe.client.storage;

import static dev.freezeframe.protocol.ShellQuoting.quoteWord;

import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Reproduction;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The scripts that run a reproduced task. They differ between tasks only in {@code task.sh}. */
final class ReproductionScript {
  static final String FILE_NAME = "run.sh";

  private final String run;
  private final String task;
  private final Reproduction reproduction;

  ReproductionScript(String run, String task, Reproduction reproduction) {
    this.run = run;
    this.task = task;
    this.reproduction = reproduction;
  }

  boolean hasTestMode() {
    return !listTestArguments().isEmpty();
  }

  void writeFiles(Path directory) throws IOException {
    Files.writeString(directory.resolve("command.sh"), reproduction.getCommand() + "\n");
    Files.writeString(directory.resolve("task.sh"), formatSettings());
    copyResource(FILE_NAME, directory);
    if (hasTestMode()) {
      copyResource(TestLauncher.SCRIPT_NAME, directory);
    }
  }

  private String formatSettings() {
    Map<String, String> environment = new TreeMap<>(reproduction.getEnvironmentMap());
    environment.put("FREEZEFRAME_RUN", run);
    environment.put("FREEZEFRAME_TASK", task);
    environment.put("FREEZEFRAME_ATTEMPT", Integer.toString(reproduction.getAttempt()));
    return formatArray(
            "environment",
            environment.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .toList())
        + formatArray("roots", reproduction.getRootsList())
        + formatArray("test_arguments", listTestArguments())
        + "build_directory="
        + quoteWord(reproduction.getBuildDirectory())
        + "\n";
  }

  /** Returns the test runner, the test's name and the configuration, if the task runs a test. */
  private List<String> listTestArguments() {
    return TestLauncher.findLauncher(task, reproduction.getCommand())
        .filter(_ -> !reproduction.getBuildDirectory().isEmpty())
        .map(TestLauncher::listScriptArguments)
        .orElse(List.of());
  }

  private static String formatArray(String name, List<String> values) {
    return values.stream()
        .map(value -> "  " + quoteWord(value) + "\n")
        .collect(Collectors.joining("", name + "=(\n", ")\n"));
  }

  private static void copyResource(String name, Path directory) throws IOException {
    FileEntry entry = FileEntry.newBuilder().setPath(name).setExecutable(true).build();
    try (InputStream resource = ReproductionScript.class.getResourceAsStream(name);
        OutputStream file = new TreeWriter(directory).createFile(entry)) {
      Objects.requireNonNull(resource, name).transferTo(file);
    }
  }
}
