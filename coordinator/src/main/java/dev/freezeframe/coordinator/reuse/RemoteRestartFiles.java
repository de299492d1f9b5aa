package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.TreeView;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.SourceReplacement;
import dev.freezeframe.workflow.WorkflowPaths;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * In a remote build each action has its own version of every file, so a restart's files go to the
 * restarted task alone.
 */
final class RemoteRestartFiles {
  private RemoteRestartFiles() {}

  /** See {@link RestartFiles#resolveFiles}. */
  static void resolveFiles(
      RunView run,
      BundleReader bundles,
      Optional<SavedBundle> replacements,
      List<String> inputPaths,
      List<String> uploadedInputs,
      RestartCommand.Builder restart)
      throws IOException {
    for (String path : inputPaths) {
      if (!uploadedInputs.contains(FileTrees.canonicalizePath(path))) {
        throw RestartFiles.createInputRefusal(path);
      }
    }
    if (replacements.isEmpty()) {
      return;
    }
    SavedBundle upload = replacements.get();
    SourceReplacement.Builder sources =
        SourceReplacement.newBuilder()
            .setSaved(upload)
            .setSupersessionCount(run.header().getSupersessionCount());
    AddedInputs.Builder added = AddedInputs.newBuilder();
    for (FileEntry entry : upload.getBundle().getEntriesList()) {
      String path = entry.getPath();
      checkPath(path);
      FileEntry.Builder source = entry.toBuilder().clearModifiedTimeNs();
      if (!uploadedInputs.contains(path)) {
        source.setExecutable(
            findInput(run, bundles, restart.getTask(), path)
                .filter(input -> input.hasFile() && entry.hasFile())
                .orElseThrow(
                    () ->
                        ApiException.createInvalidRequest(
                            "\"%s\" and its replacement must be regular files, and it must be an input of task \"%s\""
                                .formatted(path, run.graph().getTaskName(restart.getTask()))))
                .getExecutable());
      }
      sources.addInputPaths(path);
      added.addSources(source).putSourceBundleIds(path, upload.getBundle().getId());
    }
    restart.setSources(sources).setAddedInputs(added);
  }

  private static void checkPath(String path) {
    try {
      if (path.equals(".") || !WorkflowPaths.normalizePath(path).equals(path)) {
        throw new IllegalArgumentException("path \"" + path + "\" is not normalized");
      }
    } catch (IllegalArgumentException e) {
      throw ApiException.createInvalidRequest(String.valueOf(e.getMessage()));
    }
  }

  private static Optional<FileEntry> findInput(
      RunView run, BundleReader bundles, int task, String path) throws IOException {
    for (SavedEntry source : PrivateInputs.listSources(run, run.graph().getTask(task)).reversed()) {
      if (FileTrees.isWithin(path, source.path())) {
        return new TreeView(List.of(source.entry()), bundles.openBundle(source.saved()))
            .findEntry(path)
            .filter(entry -> entry.getPath().equals(path));
      }
    }
    return Optional.empty();
  }
}
