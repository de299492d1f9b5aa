package dev.freezeframe.ninja.run;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.run.HistoryEntry;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.protocol.BuildWorkspace;
import java.nio.file.Path;

/**
 * Ends a run in which a restart has replaced an input of the manifest, once the run has been
 * resumed. Its commands are then out of date. Not thread-safe.
 */
final class ManifestRestartWatcher {
  private final FreezeframeClient client;
  private final BuildWorkspace workspace;
  private long inspectedEpoch;
  private boolean hasCancelledRun;

  ManifestRestartWatcher(FreezeframeClient client, BuildWorkspace workspace) {
    this.client = client;
    this.workspace = workspace;
  }

  void inspectStatus(RunStatus status) {
    if (hasCancelledRun || status.epoch() == inspectedEpoch) {
      return;
    }
    inspectedEpoch = status.epoch();
    if (replacesManifestInput(status)
        && (status.state() == RunState.RUNNING || wasResumedAfterRestart(status.run()))) {
      hasCancelledRun = true;
      try {
        client.cancelRun(status.run());
      } catch (ClientException e) {
        // The run may have ended by itself.
        if (!e.getError().hasCode(ErrorCode.INVALID_STATE)) {
          throw e;
        }
      }
    }
  }

  /** A run that a user has cancelled is not continued. */
  boolean needsNewManifest(RunStatus finalStatus) {
    return replacesManifestInput(finalStatus)
        && (hasCancelledRun || finalStatus.state() != RunState.CANCELLED);
  }

  private boolean replacesManifestInput(RunStatus status) {
    Path buildDirectory = Path.of(workspace.getBuildDirectory());
    return status.overrides().stream()
        .map(RunStatus.AppliedOverride::source)
        .anyMatch(
            source ->
                source != null
                    && workspace
                        .getManifestInputsList()
                        .contains(buildDirectory.resolve(source).toString()));
  }

  /** The run may have frozen again before a status showed it running. */
  private boolean wasResumedAfterRestart(String run) {
    return client.getHistory(run).history().reversed().stream()
        .map(HistoryEntry::command)
        .takeWhile(command -> !command.equals("restart"))
        .anyMatch("resume"::equals);
  }
}
