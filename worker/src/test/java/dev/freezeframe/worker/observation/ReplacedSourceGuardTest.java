package dev.freezeframe.worker.observation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.action.DigestCache;
import dev.freezeframe.worker.sandbox.LauncherFixture;
import dev.freezeframe.worker.sandbox.LauncherKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacedSourceGuardTest {
  private final AtomicBoolean hasReportedAccess = new AtomicBoolean();
  private ObservedBuild build;

  @BeforeEach
  void createBuild(@TempDir Path directory) throws Exception {
    build = new ObservedBuild(directory, LauncherKind.NAMESPACES_SIGNAL);
    build.createFiles(
        "mkdir src; echo old > src/a.h; echo other > b.h; ln -s src/a.h link.h; ln -s src include");
  }

  @AfterEach
  void closeBuild() throws Exception {
    build.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"src/a.h", "src/../src/a.h", "link.h", "include/a.h"})
  void earlierReadIsReportedByTheCheck(String path) throws Exception {
    launchAndGuard("cat " + path, "true");

    assertThat(hasReportedAccess).isTrue();
  }

  @Test
  void laterReadKillsTheCallerAndLeavesNoObservations() throws Exception {
    ObservedBuild.Execution execution =
        launchAndGuard("cat b.h", "read x < link.h; read y < link.h; echo \"end:$x$y\"");
    assertThat(hasReportedAccess).isFalse();

    openGate();
    execution.task().waitForExit();

    assertThat(hasReportedAccess).isTrue();
    assertThat(execution.task().readLog()).doesNotContain("old", "end:");
    assertThat(execution.recorder().collectObservations(build.createScope(), new DigestCache()))
        .isEmpty();
  }

  @Test
  void taskThatReadsOtherFilesKeepsItsObservations() throws Exception {
    ObservedBuild.Execution execution = launchAndGuard("cat b.h", "ls src; cat b.h");

    openGate();

    assertThat(build.waitForObservations(execution)).isPresent();
    assertThat(hasReportedAccess).isFalse();
  }

  /** Guards {@code src/a.h} between the two commands. The second waits for {@link #openGate}. */
  private ObservedBuild.Execution launchAndGuard(String firstCommand, String secondCommand)
      throws Exception {
    ObservedBuild.Execution execution =
        build.launchCommand(
            "%s; echo waiting; until [ -e ../host/gate ]; do sleep 0.02; done; %s"
                .formatted(firstCommand, secondCommand));
    LauncherFixture.waitUntil(() -> execution.task().readLog().contains("waiting"));
    execution
        .recorder()
        .getSourceGuard()
        .guardSources(
            List.of(build.root.resolve("src/a.h").toString()),
            build.createScope().roots(),
            () -> hasReportedAccess.set(true));
    return execution;
  }

  private void openGate() throws Exception {
    Files.createFile(build.hostDirectory.resolve("gate"));
  }
}
