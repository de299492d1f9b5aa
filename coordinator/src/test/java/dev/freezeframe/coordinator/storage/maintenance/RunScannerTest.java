package dev.freezeframe.coordinator.storage.maintenance;

import static dev.freezeframe.coordinator.applier.ScriptedLog.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.applier.ScriptedLog;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.protocol.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RunScannerTest {
  private final ScriptedLog log = new ScriptedLog();
  private final RunScanner scanner = new RunScanner();

  @BeforeEach
  void createRun() {
    log.createRun(
        createTask("a").addOutputs("a"), createTask("b").addOutputs("b"), createTask("pending"));
  }

  @Test
  void examinesOnlyChangedTasksAndEarlierFindings() {
    log.executeTask(0, log.createSuccess("a"));
    assertThat(listExaminedPaths(Set.of())).containsExactly("a");
    assertThat(listExaminedPaths(Set.of())).isEmpty();

    log.executeTask(1, log.createSuccess("b"));
    assertThat(listExaminedPaths(Set.of("b"))).containsExactly("b");
    assertThat(listExaminedPaths(Set.of())).containsExactly("b");
    assertThat(listExaminedPaths(Set.of())).isEmpty();
  }

  @Test
  void ranksTheLogOfASupersededAttemptBehindANeededOutput() {
    log.executeTask(0, log.createSuccess("a").setLog(Digest.getDefaultInstance()));
    log.executeTask(1, log.createSuccess("b"));
    log.restartTask(0);

    assertThat(BundleReference.listBundles(log.getRun().createView(), _ -> true))
        .map(BundleReference::getImportance)
        .containsExactly(
            BundleReference.Importance.SUPERSEDED_LOG, BundleReference.Importance.NEEDED);
  }

  private List<String> listExaminedPaths(Set<String> unhealthyPaths) {
    List<String> paths = new ArrayList<>();
    scanner.scanRun(
        log.getRun().createView(),
        new ClusterView(log.getCluster().getWorkers(), Set.of(), Set.of(), List.of()),
        saved -> {
          paths.add(saved.getBundle().getEntries(0).getPath());
          return unhealthyPaths.contains(paths.getLast());
        });
    return paths;
  }
}
