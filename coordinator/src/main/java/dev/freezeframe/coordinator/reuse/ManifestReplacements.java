package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.TaskOverride;
import java.nio.file.Path;
import java.util.List;

/**
 * Restarts that replace a file from which a Ninja build's commands were generated, or that a local
 * edge reads. Only the waiting client can apply one, by running the generator and {@code ninja} on
 * its own files and revising the plan.
 */
public final class ManifestReplacements {
  private ManifestReplacements() {}

  /**
   * Refuses {@code restart} if that client would not apply all of it.
   *
   * @param localCopies the real paths of the files that have the new content on the user's machine
   */
  public static void checkReplacements(
      RunView run, RestartCommand restart, List<String> localCopies) {
    BuildWorkspace workspace = run.graph().getPlan().getSettings().getWorkspace();
    List<FileEntry> sources = restart.getSources().getSaved().getBundle().getEntriesList();
    if (!run.graph().hasManifestInput(sources)) {
      return;
    }
    String cause =
        "%s is an input of the manifest or of an edge that is left to ninja"
            .formatted(
                listPaths(workspace, sources).stream()
                    .filter(workspace.getManifestInputsList()::contains)
                    .findFirst()
                    .orElse("a replaced file"));
    if (!workspace.getHasWaitingClient() || RunStates.isFinished(run.header())) {
      throw ApiException.createInvalidRequest(
          cause
              + ", but no client waits for this run. Edit the file and build again, or change the task with --command or --input");
    }
    if (restart.hasAddedInputs()
        || !restart.getOverride().equals(TaskOverride.getDefaultInstance())) {
      throw ApiException.createInvalidRequest(
          cause + ", so the restart takes neither --command nor --env nor --input");
    }
    for (String path : listPaths(workspace, sources)) {
      if (!localCopies.contains(path)) {
        throw ApiException.createInvalidRequest(
            "%s. Those use the files of the machine that submitted the build, so edit the file itself there, and pass --source %s=%s"
                .formatted(cause, path, path));
      }
    }
  }

  public static boolean hasReplacement(RunView run) {
    return run.graph().hasManifestInput(run.header().getSourceOverridesList());
  }

  private static List<String> listPaths(BuildWorkspace workspace, List<FileEntry> sources) {
    Path buildDirectory = Path.of(workspace.getBuildDirectory());
    return sources.stream()
        .map(source -> buildDirectory.resolve(source.getPath()).toString())
        .toList();
  }
}
