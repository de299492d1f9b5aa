package dev.freezeframe.integration;

import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Generates a workflow that builds googletest and runs its samples and some of its own tests. */
final class GoogletestWorkflow {
  static final Path SOURCE_DIRECTORY = Path.of("/usr/src/googletest/googletest");

  /** The sources of each test program, which is named after the first. */
  private static final List<List<String>> TEST_PROGRAMS =
      List.of(
          List.of("samples/sample1_unittest.cc", "samples/sample1.cc"),
          List.of("samples/sample2_unittest.cc", "samples/sample2.cc"),
          List.of("samples/sample3_unittest.cc"),
          List.of("samples/sample4_unittest.cc", "samples/sample4.cc"),
          List.of("samples/sample6_unittest.cc"),
          List.of("samples/sample7_unittest.cc"),
          List.of("samples/sample8_unittest.cc"),
          List.of("test/googletest-message-test.cc"),
          List.of("test/googletest-options-test.cc"),
          List.of("test/googletest-test-part-test.cc"),
          List.of("test/gtest_pred_impl_unittest.cc"),
          List.of("test/gtest_prod_test.cc", "test/production.cc"),
          List.of("test/gtest-typed-test_test.cc", "test/gtest-typed-test2_test.cc"));

  private GoogletestWorkflow() {}

  static TestWorkflow generateWorkflow(TestCluster cluster) throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    CommandRunner.forProgram("cp", "-RT")
        .run(SOURCE_DIRECTORY, workflow.getDirectory())
        .expectSuccess();
    String[] libraryObjects = addCompileTasks(workflow, listLibrarySources());
    workflow
        .addTask("archive", "ar rcsD libgtest.a " + String.join(" ", libraryObjects))
        .inputs(libraryObjects)
        .outputs("libgtest.a");
    for (List<String> sources : TEST_PROGRAMS) {
      String name = getBaseName(sources.getFirst());
      String[] objects = addCompileTasks(workflow, sources);
      workflow
          .addTask(
              "link/" + name,
              "c++ %s libgtest.a -pthread -o bin/%s".formatted(String.join(" ", objects), name))
          .inputs(objects)
          .inputs("libgtest.a")
          .outputs("bin/" + name);
      workflow
          .addTask("test/" + name, "bin/%s --gtest_print_time=0 > results/%s".formatted(name, name))
          .inputs("bin/" + name)
          .outputs("results/" + name);
    }
    return workflow;
  }

  private static List<String> listLibrarySources() throws IOException {
    try (Stream<Path> files = Files.list(SOURCE_DIRECTORY.resolve("src"))) {
      return files
          .map(file -> SOURCE_DIRECTORY.relativize(file).toString())
          .filter(source -> source.endsWith(".cc") && !source.equals("src/gtest-all.cc"))
          .sorted()
          .toList();
    }
  }

  /** Returns the paths of the object files. */
  private static String[] addCompileTasks(TestWorkflow workflow, List<String> sources) {
    List<String> objects = new ArrayList<>();
    for (String source : sources) {
      String object = "obj/" + getBaseName(source) + ".o";
      String sourceDirectory = source.substring(0, source.indexOf('/') + 1);
      workflow
          .addTask(
              "compile/" + getBaseName(source),
              "c++ -I. -Iinclude -c %s -o %s".formatted(source, object))
          .inputs(Stream.of("include/", "src/", sourceDirectory).distinct().toArray(String[]::new))
          .outputs(object);
      objects.add(object);
    }
    return objects.toArray(String[]::new);
  }

  private static String getBaseName(String source) {
    return source.substring(source.indexOf('/') + 1, source.lastIndexOf('.'));
  }
}
