package dev.freezeframe.worker.observation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.action.DigestCache;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.worker.sandbox.LauncherFixture;
import dev.freezeframe.worker.sandbox.LauncherKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What real commands observe outside the roots of a build. */
class HostObservationTest {
  private ObservedBuild build;

  @BeforeEach
  void createBuild(@TempDir Path directory) throws Exception {
    build = new ObservedBuild(directory, LauncherKind.NAMESPACES_SIGNAL);
    build.createFiles("echo >a; ln -s ../host/d out");
    build.createHostFiles("mkdir d e; echo 1 >d/f; echo 2 >e/f; ln -s d link; ln -s ../root in");
  }

  @AfterEach
  void closeBuild() throws Exception {
    build.close();
  }

  @Test
  void observesTheToolchainOfACompileAndNothingMachineSpecific() throws Exception {
    build.createFiles("printf '#include <stdio.h>\\nint main() {}\\n' >main.c");

    List<Observation> observations = build.observeCommand("cc main.c -o main && ./main");

    assertThat(observations)
        .extracting(Observation::getPath)
        .contains(
            "/usr/include/stdio.h",
            Path.of("/usr/bin/cc").toRealPath().toString(),
            Path.of("/bin/sh").toRealPath().toString())
        .anyMatch(path -> path.contains("/ld-linux"))
        .noneMatch(path -> path.matches("/(proc|dev|sys|tmp/cc|etc/ld.so.cache).*"));
    assertThat(
            Observations.findDifference(
                observations.stream()
                    .filter(observation -> !observation.getPath().startsWith(build.root + "/"))
                    .toList(),
                new LocalFileView(new DigestCache())))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "/dev/shm/sdk/a.h, false",
    "/run/media/disk/a.h, false",
    "/dev/null, true",
    "/run/nscd/socket, true"
  })
  void omitsOnlyTheMachinesOwnFilesInDevAndRun(String path, boolean expected) {
    assertThat(HostPaths.isOmitted(path)).isEqualTo(expected);
  }

  /** A lookup in a FUSE mount would wait for its server, whose calls wait for the recorder. */
  @Test
  void recordingOfAnUnobservableTaskEndsAtAMount() throws Exception {
    List<String> paths =
        build.listPartiallyObservedPaths(
            """
            test -e "$(printf '\\377')"
            cat ../host/d/f
            python3 -c 'import ctypes; ctypes.CDLL(None).mount(b"", b"/missing", b"", 0, None)'
            cat ../host/e/f
            """);

    assertThat(paths)
        .anyMatch(path -> path.endsWith("/host/d/f"))
        .noneMatch(path -> path.endsWith("/host/e/f"));
  }

  @Test
  void followsLinksIntoAndOutOfTheRoots() throws Exception {
    assertThat(build.describeCommand("cat out/f ../host/in/a"))
        .containsExactlyInAnyOrder(
            "SYMLINK out", "DIRECTORY ../host", "FILE ../host/d/f", "SYMLINK ../host/in", "FILE a");
  }

  @Test
  void followsALinkThatTheTaskCreatesLater() throws Exception {
    assertThat(build.describeCommand("test -e new || ln -s ../host/d/f new; cat new"))
        .contains("FILE ../host/d/f");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "echo >>e/f; touch d/f",
        "test -e new || echo >new; cat new",
        "cp /dev/null d/f",
        "rm d/f",
        "unlink d/f; rmdir d",
        "f=$(mktemp -p .); cat $f; rm $f",
        "t=$(mktemp -d -p .); echo >$t/f; cat $t/f; ls $t; mv $t moved; cat moved/f"
      })
  void omitsTheFilesThatTheTaskOnlyWrites(String command) throws Exception {
    assertThat(build.describeCommand("cd ../host; " + command))
        .containsExactly("DIRECTORY ../host");
  }

  @Test
  void observesTheListingOfADirectoryThatTheTaskTriesToCreate() throws Exception {
    assertThat(build.describeCommand("mkdir ../host/d; echo ../host/d/*"))
        .containsExactly("DIRECTORY ../host/d", "LISTING ../host/d");
  }

  @Test
  void hasNoAnswerForAFileThatTheTaskReadsAndThenChanges() throws Exception {
    assertThat(build.describeCommand("cat ../host/d/f; echo 3 >../host/d/f"))
        .containsExactly("UNKNOWN ../host/d/f");
  }

  @ParameterizedTest
  @CsvSource({
    "cat d/f, echo 3 >d/f, d/f",
    "cat d/f, rm d/f, d/f",
    "cat d/f, mv d old; mv e d, d/f",
    "cat d/new, echo >d/new, d/new",
    "cat link/f, ln -sfn e link, link",
    "cat in/a, rm in, in/a",
    "echo d/*, echo >d/new, d"
  })
  void hasNoAnswerForAFileThatChangesAfterTheRead(String read, String change, String path)
      throws Exception {
    ObservedBuild.Execution execution =
        build.launchCommand(
            "cd ../host; " + read + "; echo >started; until test -e edited; do sleep 0.01; done");
    LauncherFixture.waitUntil(() -> Files.exists(build.hostDirectory.resolve("started")));

    build.createHostFiles(change + "; touch edited");

    assertThat(build.waitForObservations(execution).orElseThrow())
        .filteredOn(observation -> observation.getType() == Observation.Type.UNKNOWN)
        .extracting(Observation::getPath)
        .contains(build.hostDirectory.resolve(path).toString());
  }

  @Test
  void observesADeclaredInputInAnOmittedTree() throws Exception {
    build.createHostFiles(
        "mkdir .ccache; echo 1 >.ccache/f; echo 2 >.ccache/g; ln -s f .ccache/link");
    build.specification.getOverlayBuilder().addDeclaredInputs("../host/.ccache/link");

    assertThat(build.describeCommand("cat ../host/.ccache/link ../host/.ccache/g"))
        .containsExactly("FILE ../host/.ccache/f", "SYMLINK ../host/.ccache/link");
  }

  @Test
  void optionsInAConfigurationFileCanMakeAResultImpure() throws Exception {
    build.createHostFiles("echo -O2 >pure.cfg; echo -march=native >native.cfg");
    ObservedBuild.Execution execution =
        build.launchCommand("cat ../host/pure.cfg ../host/native.cfg");
    execution.task().waitForOutput();

    assertThat(execution.recorder().findImpurity().orElseThrow()).endsWith("native.cfg");
  }
}
