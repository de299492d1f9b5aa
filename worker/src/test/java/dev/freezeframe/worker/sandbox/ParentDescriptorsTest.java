package dev.freezeframe.worker.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.linux.OpenFile;
import dev.freezeframe.worker.linux.ProcessTable;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the private descriptor table of a sandbox's parent thread holds. */
class ParentDescriptorsTest {
  /** The JVM crashes if a thread that lacks this file is the first to need a class of the JDK. */
  @Test
  void keepsTheRuntimeImage(@TempDir Path directory) throws Exception {
    try (var fixture = new LauncherFixture(directory, LauncherKind.SUBREAPER_SIGNAL)) {
      TestTask task = fixture.launchTask("echo >>heartbeat; sleep 600");
      task.waitForHeartbeat();
      String shellPid = task.listPids().getFirst().toString();
      int ownPid = (int) ProcessHandle.current().pid();
      var table = new ProcessTable();
      int parentThreadId =
          ProcessTable.listThreadIds(ownPid).stream()
              .filter(
                  threadId ->
                      List.of(table.readText(ownPid, "task/" + threadId + "/children").split(" "))
                          .contains(shellPid))
              .findFirst()
              .orElseThrow();

      assertThat(OpenFile.listFiles(parentThreadId))
          .map(OpenFile::path)
          .contains(Path.of(System.getProperty("java.home"), "lib/modules").toRealPath())
          .hasSizeLessThan(12);
    }
  }
}
