package dev.freezeframe.ninja.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The syntax and scoping of manifests, and the errors in bad ones. */
class ManifestParserTest {
  private static final String RULE = "rule r\n  command = run $in > $out\n";

  @TempDir Path directory;

  @Test
  void expandsEscapesAndQuotesPaths() throws IOException {
    assertThat(
            listCommands(
                RULE + "x = a$$b\nbuild o$ 1$:x | hidden: r ${x}.c $\n    ./d/../it's | e || f\n"))
        .containsExactly("run 'a$b.c' 'it'\\''s' > 'o 1:x'");
  }

  @Test
  void expandsTheNewlineEscape() throws IOException {
    assertThat(
            listCommands("ninja_required_version = 1.14\nrule r\n  command = a$^b\nbuild o: r\n"))
        .containsExactly("a\nb");
  }

  @Test
  void includeSharesItsScopeAndSubninjaDoesNot() throws IOException {
    Files.writeString(directory.resolve("shared.ninja"), "x = included\n");
    Files.writeString(directory.resolve("sub.ninja"), "x = ${x}-sub\nbuild a: r\n");
    assertThat(
            listCommands(
                "rule r\n  command = $x\ninclude shared.ninja\nsubninja sub.ninja\nbuild b: r\nbuild c: r\n  x = ${x}-edge\n"))
        .containsExactly("included-sub", "included", "included-edge");
  }

  @Test
  void acceptsByteOrderMarkCrlfAndNoFinalLineEnd() throws IOException {
    assertThat(
            listCommands(
                "\uFEFF" + (RULE + "\n  # comment\nbuild größe: r $\n a").replace("\n", "\r\n")))
        .containsExactly("run a > 'größe'");
  }

  @Test
  void linksRelativeAndAbsoluteSpellingsOfOneFile() throws IOException {
    String absolute = directory.toRealPath() + "/a";
    assertThat(listCommands(RULE + "build a: r\nbuild b: r " + absolute + "\ndefault b\n"))
        .containsExactly("run  > a", "run " + absolute + " > b");
  }

  @Test
  void buildsValidationsThatDependOnTheirEdge() throws IOException {
    assertThat(
            listCommands(
                RULE + "build a: r |@ check\nbuild check: r a\nbuild other: r\ndefault a\n"))
        .containsExactly("run  > a", "run a > check");
  }

  @Test
  void sortsADeepChain() throws IOException {
    StringBuilder manifest = new StringBuilder(RULE);
    for (int index = 0; index < 50_000; index++) {
      manifest.append("build f" + (index + 1) + ": r f" + index + "\n");
    }
    assertThat(listCommands(manifest.toString())).hasSize(50_000).startsWith("run f0 > f1");
  }

  static Stream<Arguments> listInvalidManifests() {
    return Stream.of(
        Arguments.of("build a: missing\n", "3: unknown rule \"missing\""),
        Arguments.of("build a r\n", "3: expected \":\", found the end of the line"),
        Arguments.of("build a: r\nbuild ./a: r\n", "4: \"a\" is already an output at"),
        Arguments.of("build a: r b\nbuild b: r a\n", "3: dependency cycle: a -> b -> a"),
        Arguments.of("build a: r\n  pool = p\n", "3: unknown pool \"p\""),
        Arguments.of("build a: r\n\tx = 1\n", "4: expected a statement, found a tab"),
        Arguments.of("x = $\n  $!\n", "4: invalid escape"),
        Arguments.of("rule s\n  description = d\n", "3: rule \"s\" has no command"),
        Arguments.of(
            "rule s\n  command = $depfile\n  depfile = $command\nbuild a: s\n",
            "6: the variables of rule \"s\" form a cycle"),
        Arguments.of("pool p\n  depth = -1\n", "3: pool \"p\" must have one variable"),
        Arguments.of("ninja_required_version = 1.15.2\n", "3: ninja_required_version is 1.15.2"),
        Arguments.of("ninja_required_version = 2\n", "3: ninja_required_version is 2"),
        Arguments.of("build a: r\n  dyndep = d\n", "3: the dyndep file \"d\" is not an input"),
        Arguments.of("default a\n", "3: unknown default target \"a\""),
        Arguments.of("include absent.ninja\n", "3: cannot read \"absent.ninja\""),
        Arguments.of("subninja build.ninja\n", "3: includes form a cycle"),
        Arguments.of("x = a\n" + "x = $x$x\n".repeat(40), "30: a value expands to more than"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidManifests")
  void namesFileLineAndCause(String statements, String expectedError) {
    assertThatThrownBy(() -> listCommands(RULE + statements))
        .isInstanceOf(InvalidWorkflowException.class)
        .hasMessageContaining("build.ninja:" + expectedError);
  }

  @Test
  void refusesInvalidUtf8OutsideComments() throws IOException {
    Files.writeString(
        directory.resolve("build.ninja"), "# é\nx = é\n", StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> listCommands(directory))
        .hasMessageContaining("build.ninja:2: the line is not valid UTF-8");
  }

  private List<String> listCommands(String manifest) throws IOException {
    Files.writeString(directory.resolve("build.ninja"), manifest);
    return listCommands(directory);
  }

  /** Returns what {@code ninja -t commands} prints, plus the commands of validations. */
  static List<String> listCommands(Path buildDirectory) throws IOException {
    BuildGraph graph = BuildGraph.loadGraph(buildDirectory.toRealPath(), "build.ninja");
    return EdgeSorter.sortEdges(graph, graph.resolveTargets(List.of())).stream()
        .filter(edge -> !edge.isPhony())
        .map(edge -> edge.statement().expandVariable("command"))
        .toList();
  }
}
