package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.Json;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Checkouts at different paths share exactly the results that do not depend on the path. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class SharedCacheIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 4);

  private static final String RULES =
      """
      rule compile
        command = $launcher cc -O2 $flags -MD -MF $out.d -c $in -o $out
        depfile = $out.d
        deps = gcc
      """;

  /** Keeps the tests from sharing results. */
  private final String header = "// " + UUID.randomUUID() + "\n#define VALUE 1\n";

  private final NinjaProject alice = new NinjaProject(cluster, cluster.createDirectory("alice"));
  private final NinjaProject bob =
      new NinjaProject(cluster, cluster.createDirectory("robert-long"));

  @BeforeEach
  void requireNinja() {
    NinjaProject.assumeInstalled("ninja");
  }

  @Test
  void secondCheckoutSharesOnlyResultsThatEqualItsOwn() throws IOException {
    String edges =
        """
        build relative.o: compile ../main.c
        build absolute.o: compile $root/main.c
        build unused_macro.o: compile ../main.c
          flags = -DDIRECTORY=\\"$root\\"
        build mapped.o: compile $root/name.c
          flags = -g -ffile-prefix-map=$root=/src
        build library.a: sh relative.o
          c = rm -f library.a && ar rcsD library.a relative.o
        build app: link absolute.o

        build debug.o: compile ../main.c
          flags = -g
        build compressed.o: compile ../main.c
          flags = -g -gz
        build name.o: compile $root/name.c
        build length.o: compile $root/length.c
        build wide.o: compile $root/wide.c
        build builtin.o: compile $root/builtin.c
        build macro.o: compile ../macro.c
          flags = -DDIRECTORY=\\"$root\\"
        build outer_map.o: compile $root/name.c
          flags = -ffile-prefix-map=$root/..=.. -ffile-prefix-map=%s=.
        build rpath: sh relative.o
          c = cc relative.o -Wl,-rpath,$root/build -o rpath
        """
            .formatted(alice.directory().getParent());
    writeProject(alice, edges);
    writeProject(bob, edges);
    alice.buildTargets();

    Map<String, Integer> hits = buildAndCompare(bob);

    assertThat(hits)
        .isEqualTo(
            Map.of(
                "relative.o",
                1,
                "mapped.o",
                1,
                "library.a",
                1,
                "app",
                1,
                "absolute.o",
                2,
                "unused_macro.o",
                2));
    NinjaProject carol = new NinjaProject(cluster, cluster.createDirectory("c"));
    writeProject(carol, edges);
    CommandResult third = carol.runNinja();
    assertThat(compareWithNinja(carol, third)).containsEntry("absolute.o", 1).hasSameSizeAs(hits);
    // The failure of the second checkout's probe spares it another one.
    assertThat(
            new TestRun(cluster, third.parseJson().path("run").asText())
                .listTasks()
                .get("length.o")
                .path("attempt")
                .asInt())
        .isOne();
  }

  @Test
  void sharedResultHasTheDependenciesAndWarningsOfItsOwnCheckout() throws IOException {
    String edges = "build warning.o: compile $root/warning.c\n";
    writeProject(alice, edges);
    writeProject(bob, edges);
    alice.buildTargets();

    CommandResult result = bob.runNinja().expectSuccess();

    assertThat(listHits(result)).containsKey("warning.o");
    assertThat(result.stderr())
        .contains(bob.directory() + "/warning.c")
        .doesNotContain(alice.directory() + "/");
    alice.writeFile("value.h", "#define VALUE 2\n");
    assertThat(bob.buildTargets()).isEmpty();
    assertThat(bob.runScript("ninja -C build -n")).contains("no work to do");
    bob.writeFile("value.h", "#define VALUE 3\n");
    assertThat(bob.runScript("ninja -C build -n")).contains("[1/1]");
    assertThat(bob.buildTargets()).containsExactly("warning.o");
  }

  @Test
  void objectsThatAreNamedAfterThePathAreShared() throws IOException {
    String edges =
        """
        build app.dir$root/main.o: compile $root/main.c
        build app: link app.dir$root/main.o
        """;
    for (NinjaProject project : List.of(alice, bob)) {
      writeProject(project, edges);
      // CMake creates it when it configures the project.
      Files.createDirectories(project.resolveOutput("app.dir" + project.directory()));
    }
    alice.buildTargets();

    assertThat(listHits(bob.runNinja())).containsKey("app.dir" + bob.directory() + "/main.o");
    assertThat(bob.resolveOutput("app.dir" + alice.directory())).doesNotExist();
    assertThat(bob.buildTargets()).isEmpty();
    assertThat(bob.runScript("build/app; echo $?")).isEqualTo("1\n");
  }

  @Test
  void pathsThatNameTheFirstCheckoutAreNotRelocated() throws IOException {
    String edges =
        """
        build included.o: compile ../included.c
        build linked.o: compile ../linked.c
        build climbed.o: compile ../climbed.c
        build aliased.o: compile ../aliased.c
        """;
    for (NinjaProject project : List.of(alice, bob)) {
      writeProject(project, edges);
      String use = "\nint value = VALUE;\n";
      project.writeFile("included.c", "#include \"%s/value.h\"".formatted(alice.directory()) + use);
      project.writeFile(
          "aliased.c",
          "#include \"%s/./%s/value.h\""
                  .formatted(alice.directory().getParent(), alice.directory().getFileName())
              + use);
      project.writeFile("linked.c", "#include \"link.h\"" + use);
      project.runScript("ln -s %s/value.h link.h".formatted(alice.directory()));
      project.writeFile(
          "climbed.c",
          "#include \"../%s/value.h\"".formatted(alice.directory().getFileName()) + use);
    }
    alice.buildTargets();
    alice.writeFile("value.h", "#define VALUE 2\n");

    assertThat(buildAndCompare(bob)).isEmpty();
  }

  @Test
  void differencesOfTheSecondCheckoutPreventHits() throws IOException {
    String edges =
        """
        build shadowed.o: compile ../shadowed.c
          flags = -I$root/first -I$root
        build overridden.o: compile ../main.c
        build depfile.o: compile ../depfile.c
          flags = -I$root
        """;
    for (NinjaProject project : List.of(alice, bob)) {
      // Only the second checkout keeps the last depfile.
      writeProject(project, edges + (project.equals(bob) ? "  deps =\n" : ""));
      project.writeFile("first/other.h", "");
      project.writeFile("shadowed.c", "#include <value.h>\nint value = VALUE;\n");
      project.writeFile("depfile.c", "#include <value.h>\n");
    }
    bob.writeFile("first/value.h", "#define VALUE 2\n");
    TestRun run = alice.submitPaused();
    run.runJson(
        "restart", "overridden.o", "--command", "cc -c ../macro.c -DDIRECTORY=1 -o overridden.o");
    alice.resumeAndAttach(run);

    assertThat(buildAndCompare(bob)).isEmpty();
  }

  @Test
  void fixedPathSharesDebugBuildsThatCallCcache() throws IOException {
    String edges =
        """
        launcher = /nowhere/ccache
        build name.o: compile $root/name.c
          flags = -g
        """;
    writeProject(alice, edges);
    writeProject(bob, edges);
    alice.buildTargets("--fixed-path", "/src");

    assertThat(listHits(bob.runNinja("--fixed-path", "/src"))).isEqualTo(Map.of("name.o", 1));
    assertThat(bob.runScript("grep -ac /src/name.c build/name.o")).isNotEqualTo("0\n");
    assertThat(listHits(bob.runNinja())).isEmpty();
    bob.runScript("grep -qa %s/name.c build/name.o".formatted(bob.directory()));
  }

  private void writeProject(NinjaProject project, String edges) throws IOException {
    project.runScript("git init -q");
    project.writeFile("value.h", header);
    Map<String, String> sources =
        Map.of(
            "main.c", "int main(void) { return VALUE; }",
            "name.c", "const char *name = __FILE__;",
            "length.c", "int length = sizeof __FILE__;",
            "wide.c", "const void *name = L\"\" __FILE__;",
            "builtin.c", "int get(void) { return __builtin_strlen(__builtin_FILE()); }",
            "macro.c", "int length = sizeof DIRECTORY;",
            "warning.c", "#warning replayed\nint value = VALUE;");
    for (Map.Entry<String, String> source : sources.entrySet()) {
      project.writeFile(source.getKey(), "#include \"value.h\"\n" + source.getValue() + "\n");
    }
    project.writeManifest("root = " + project.directory() + "\n" + RULES + edges);
  }

  /** Returns the hits of a build, after it has compared the outputs with those of ninja. */
  private static Map<String, Integer> buildAndCompare(NinjaProject project) {
    return compareWithNinja(project, project.runNinja());
  }

  private static Map<String, Integer> compareWithNinja(NinjaProject project, CommandResult build) {
    Map<String, Integer> hits = listHits(build);
    String listDigests = "cd build && sha256sum $(ls | grep -v build.ninja)";
    String digests = project.runScript(listDigests);
    project.runScript("ninja -C build -t clean && ninja -C build -j 4");
    assertThat(digests).isEqualTo(project.runScript(listDigests));
    return hits;
  }

  /** Returns the attempt number of each task from the cache, which is 2 after a probe. */
  private static Map<String, Integer> listHits(CommandResult result) {
    TestRun run = new TestRun(cluster, result.expectSuccess().parseJson().path("run").asText());
    Map<String, Integer> hits = new TreeMap<>();
    run.listTasks()
        .forEach(
            (name, task) -> {
              if (Json.formatEnum(cluster.getClient().explainTask(run.id(), name).decision())
                  .equals("cached")) {
                hits.put(name, task.path("attempt").asInt());
              }
            });
    return hits;
  }
}
