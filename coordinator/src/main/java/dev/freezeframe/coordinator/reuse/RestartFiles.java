package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.SavedBundle;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** Resolves the paths in a restart: the sources that it replaces and the inputs that it adds. */
public sealed interface RestartFiles permits BuildRestartFiles, WorkflowRestartFiles {
  /**
   * Fills in the sources and added inputs of {@code restart}, which has its task and override.
   *
   * @param replacements uploaded files, at the paths that the user has named
   */
  static void resolveFiles(
      RunView run,
      BundleReader bundles,
      Optional<SavedBundle> replacements,
      List<String> inputPaths,
      RestartCommand.Builder restart)
      throws IOException, InterruptedException {
    if (replacements.isEmpty() && inputPaths.isEmpty() && !restart.getOverride().hasCommand()) {
      return;
    }
    RestartFiles files =
        run.graph().hasSharedWorkspace()
            ? new BuildRestartFiles(run, bundles)
            : new WorkflowRestartFiles(run, bundles);
    SavedBundle.Builder saved = replacements.orElse(SavedBundle.getDefaultInstance()).toBuilder();
    for (FileEntry.Builder entry : saved.getBundleBuilder().getEntriesBuilderList()) {
      entry.setPath(files.locateSource(entry.getPath()));
      OptionalInt producer = files.findProducer(entry.getPath());
      if (producer.isPresent()) {
        throw ApiException.createInvalidRequest(
            "\"%s\" is not a source but an output of task \"%s\""
                .formatted(entry.getPath(), run.graph().getTaskName(producer.getAsInt())));
      }
    }
    AddedInputs.Builder added =
        files.findNamedOutputs(restart.getTask(), restart.getOverride().getCommand()).toBuilder();
    for (String path : inputPaths) {
      String input = files.unifyPath(path);
      OptionalInt producer = files.findProducer(input);
      added.mergeFrom(
          producer.isPresent()
              ? createArtifactInput(producer.getAsInt(), input)
              : files.resolveSource(restart.getTask(), path, saved.getBundle().getEntriesList()));
    }
    if (!added.build().equals(AddedInputs.getDefaultInstance())) {
      restart.setAddedInputs(added);
    }
    if (replacements.isPresent()) {
      restart
          .getSourcesBuilder()
          .setSaved(saved)
          .addAllReaders(files.findReaders(saved.build(), added.build()))
          .setSupersessionCount(run.header().getSupersessionCount());
    }
  }

  /** Returns the path in the run of the source that a user has named, or refuses to replace it. */
  String locateSource(String path) throws IOException;

  /** Returns every task that has read one of the replaced files, or still may. */
  List<Integer> findReaders(SavedBundle replacements, AddedInputs added)
      throws InterruptedException;

  /** Returns {@code path} as the plan spells it. */
  String unifyPath(String path);

  OptionalInt findProducer(String path);

  /** Returns what makes the source {@code path} an input of {@code task}. */
  AddedInputs resolveSource(int task, String path, List<FileEntry> replacements) throws IOException;

  /** Returns the outputs that a new {@code command} of {@code task} needs because it names them. */
  AddedInputs findNamedOutputs(int task, String command);

  static AddedInputs createArtifactInput(int producer, String path) {
    return AddedInputs.newBuilder()
        .addDependencies(producer)
        .addArtifactInputs(ArtifactInput.newBuilder().setProducer(producer).setPath(path))
        .build();
  }

  static RefusalException createInputRefusal(String path) {
    return new RefusalException(
        RefusalException.Code.NOT_FOUND,
        "\"" + path + "\" is neither a source of the run nor an output of one of its tasks");
  }
}
