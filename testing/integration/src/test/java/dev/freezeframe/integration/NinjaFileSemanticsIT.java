package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs chains of file operations with Ninja and on a cluster, and compares what each edge sees. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaFileSemanticsIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  /** {@code mv} would copy a directory that it cannot rename. */
  private static final String FUNCTIONS =
      """
      rename() { perl -e 'rename $ARGV[0], $ARGV[1] or exit 1' "$@"; }
      list_tree() {
        find . -mindepth 1 -printf '%p %y %m %l\\n' | LC_ALL=C sort
        find . -type f | LC_ALL=C sort | xargs -r grep -H ''
        find . -type f -printf '%i %p\\n' | LC_ALL=C sort -k2 |
          awk '$1 in first { print $2, "is a link to", first[$1]; next } { first[$1] = $2 }'
      }
      """;

  private static final String SOURCES =
      "mkdir -p a/a a/b b && echo 1 > a/a/a && echo 2 > a/c && echo 3 > c && ln c b/c && ln -s c b/a && chmod 600 a/c && chmod 750 b";

  private static final List<List<String>> SCENARIOS =
      List.of(
          List.of(
              "mkdir gen && echo k > gen/keep && echo t > gen/tmp", "rm gen/tmp", "cp -r gen copy"),
          List.of("mkdir -p d/e && echo 1 > d/e/f", "rm -rf d", "mkdir -p d/e", "echo 2 > d/g"),
          List.of("rm -rf a && mkdir a && echo new > a/new", "rmdir a/a"),
          List.of("rm c && mkdir c && echo 4 > c/file", "rm -r c && echo 5 > c", "rm c; mkdir c"),
          List.of("rm -r a && ln -s b a", "rm a && mkdir a", "rm -r a && mkfifo a && rm a"),
          List.of(
              "mkdir -p stage/d && echo 1 > stage/d/f", "rename stage final", "rename final/d d"),
          List.of("rename a b/moved && rm b/moved/c && echo 6 >> b/moved/a/a && mkdir a"),
          List.of("rename a x && rename b a && rename x b", "rename b/a b/b"),
          List.of(
              "echo 1 > x && ln -f x y", "echo 2 >> x && cp y z", "ln y w && rm x", "echo 3 >> w"),
          List.of(
              "echo 7 >> c", "rename b d", "echo 8 >> d/c", "cp c t && rename t c", "echo 9 >> c"),
          List.of("mkdir -m 700 d && echo 1 > d/f && chmod 444 d/f", "echo 2 > d/g", "chmod 755 d"),
          List.of("mkdir d && echo 1 > d/f && chmod 555 d", "echo 2 >> d/f", "chmod 711 a/a/a b"));

  private static final List<String> RANDOM_OPERATIONS =
      List.of(
          "mkdir -p %1$s",
          "echo %3$d > %1$s",
          "echo %3$d >> %1$s",
          "rm -rf %1$s",
          "rm -rf %1$s && mkdir %1$s",
          "rename %1$s %2$s",
          "rename %1$s %2$s",
          "ln -fT %1$s %2$s",
          "chmod 7%4$d%4$d %1$s");

  @BeforeAll
  static void requireNinja() {
    assumeTrue(
        CommandRunner.forProgram("sh").run("-c", "command -v ninja").exitCode() == 0,
        "ninja is not installed");
  }

  @Test
  void knownScenariosMatchNinja() throws IOException {
    compareWithNinja(cluster, SCENARIOS);
  }

  @Test
  void randomOperationsMatchNinja() throws IOException {
    Random random = new Random(Long.getLong("ninja.seed", 1));
    compareWithNinja(
        cluster,
        Stream.generate(() -> Stream.generate(() -> createRandomEdge(random)).limit(20).toList())
            .limit(6)
            .toList());
  }

  private static String createRandomEdge(Random random) {
    List<String> operations = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      operations.add(
          RANDOM_OPERATIONS
                  .get(random.nextInt(RANDOM_OPERATIONS.size()))
                  .formatted(
                      createRandomPath(random),
                      createRandomPath(random),
                      random.nextInt(100),
                      List.of(0, 5).get(random.nextInt(2)))
              + " && echo done || echo refused");
    }
    // The scanner gives each name of a symbolic link an inode of its own.
    return "find . -type l -delete; " + String.join("; ", operations);
  }

  private static String createRandomPath(Random random) {
    return String.join(
        "/",
        random
            .ints(1 + random.nextInt(3) * random.nextInt(2), 'a', 'd')
            .mapToObj(Character::toString)
            .toList());
  }

  private static void compareWithNinja(TestCluster cluster, List<List<String>> chains)
      throws IOException {
    NinjaProject expected = createProject(cluster, chains);
    NinjaProject actual = createProject(cluster, chains);

    CommandRunner.forProgram("ninja").run("-C", expected.getBuildDirectory()).expectSuccess();
    actual.buildTargets("--source-directory", actual.directory());

    for (int chain = 0; chain < chains.size(); chain++) {
      for (int edge = 0; edge <= chains.get(chain).size(); edge++) {
        String log = "%d.%d.log".formatted(chain, edge);
        assertThat(actual.resolveOutput(log))
            .as("edge %d of %s", edge, chains.get(chain))
            .hasSameTextualContentAs(expected.resolveOutput(log));
      }
      assertThat(runScript(actual, chain, "list_tree"))
          .as("the published files of %s", chains.get(chain))
          .isEqualTo(runScript(expected, chain, "list_tree"));
    }
  }

  /** Each chain has a directory among the sources, and a last edge that only lists it. */
  private static NinjaProject createProject(TestCluster cluster, List<List<String>> chains)
      throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    project.writeFile("functions.sh", FUNCTIONS);
    StringBuilder manifest = new StringBuilder();
    for (int chain = 0; chain < chains.size(); chain++) {
      runScript(project, chain, SOURCES);
      List<String> commands = Stream.concat(chains.get(chain).stream(), Stream.of("true")).toList();
      for (int edge = 0; edge < commands.size(); edge++) {
        String previous = edge == 0 ? "../functions.sh" : "%d.%d.log".formatted(chain, edge - 1);
        manifest.append(
            """
            build %1$d.%2$d.log: sh %3$s
              c = . ../functions.sh; (cd ../%1$d || exit; list_tree; %4$s; echo $$?) > %1$d.%2$d.log 2> /dev/null
            """
                .formatted(chain, edge, previous, commands.get(edge)));
      }
    }
    project.writeManifest(manifest.toString());
    return project;
  }

  private static String runScript(NinjaProject project, int chain, String script) {
    Path directory = project.directory().resolve(Integer.toString(chain));
    return CommandRunner.forProgram("sh")
        .run("-c", "mkdir -p $0 && cd $0 && . ../functions.sh && " + script, directory)
        .expectSuccess()
        .stdout();
  }
}
