package dev.freezeframe.integration;

import dev.freezeframe.fixture.TestWorkflow;
import dev.freezeframe.task.Task;
import java.net.URI;
import java.nio.file.Path;

/** Lets a task run a main class of these tests. */
final class JavaTasks {
  private JavaTasks() {}

  /** Returns a command that needs the environment of {@link #addEnvironment}. */
  static String createCommand(Class<?> mainClass, String arguments) {
    return "\"$JAVA\" " + mainClass.getName() + " " + arguments;
  }

  static TestWorkflow.TaskBuilder addEnvironment(TestWorkflow.TaskBuilder task) {
    return task.env("JAVA", Path.of(System.getProperty("java.home"), "bin", "java"))
        .env("CLASSPATH", getLocation(Task.class) + ":" + getLocation(JavaTasks.class));
  }

  private static Path getLocation(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }
}
