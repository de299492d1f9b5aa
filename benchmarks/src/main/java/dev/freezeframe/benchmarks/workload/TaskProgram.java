package dev.freezeframe.benchmarks.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The program that every task of a benchmark runs. */
public enum TaskProgram {
  /** A static C program with one thread and small system calls. */
  NATIVE("task", "exec ./task"),
  /** A script with up to three threads and system calls of 4 MiB. Workers need python3. */
  PYTHON("task.py", "python3 task.py");

  private static final List<String> SOURCES =
      List.of("task.c", "protocol.h", "support.h", "task.py");

  final String fileName;
  final String command;

  TaskProgram(String fileName, String command) {
    this.fileName = fileName;
    this.command = command;
  }

  /** Links statically, so that workers need no compiler and a task loads no shared library. */
  public static void compileProgram(Path directory) throws IOException, InterruptedException {
    compileProgram(directory, TaskProgram.class);
  }

  /** Compiles the resource {@code task.c} of {@code programOwner} with this package's headers. */
  public static void compileProgram(Path directory, Class<?> programOwner)
      throws IOException, InterruptedException {
    for (String source : SOURCES) {
      Class<?> owner = source.endsWith(".c") ? programOwner : TaskProgram.class;
      try (InputStream content = owner.getResourceAsStream(source)) {
        Files.copy(requireNonNull(content, source), directory.resolve(source));
      }
    }
    Process compiler =
        new ProcessBuilder("cc", "-O2", "-static", "-s", "-o", NATIVE.fileName, SOURCES.getFirst())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(compiler.getInputStream().readAllBytes(), UTF_8);
    if (compiler.waitFor() != 0) {
      throw new IOException("cc -static cannot compile the task program: " + output);
    }
  }
}
