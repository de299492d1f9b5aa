package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.SourceReplacement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** Resolves the paths in a restart: the sources that it replaces and the inputs that it adds. */
public sealed interface RestartFiles permits BuildRestartFiles, WorkflowRestartFiles {
  /**
   * Fills in the sources and added inputs of {@code restart}, which has its task and override.
   *
   * @param replacements uploaded files, at the paths that the user has named
   * @param uploadedInputs the paths of those {@code replacements} that are only among {@code
   *     inputPaths}
   */
  static void resolveFiles(
      RunView run,
      BundleReader bundles,
      Optional<SavedBundle> replacements,
      List<String> inputPaths,
      List<String> uploadedInputs,
      RestartCommand.Builder restart)
      throws IOException, InterruptedException {
    if (replacements.isEmpty() && inputPaths.isEmpty() && !restart.getOverride().hasCommand()) {
      return;
    }
    if (run.graph().isRemoteBuild()) {
      RemoteRestartFiles.resolveFiles(
          run, bundles, replacements, inputPaths, uploadedInputs, restart);
      return;
    }
    RestartFiles files =
        run.graph().hasSharedWorkspace()
            ? new BuildRestartFiles(run, bundles)
            : new WorkflowRestartFiles(run, bundles);
    SourceReplacement.Builder sources = SourceReplacement.newBuilder();
    List<FileEntry> entries = new ArrayList<>();
    for (FileEntry entry :
        replacements.orElse(SavedBundle.getDefaultInstance()).getBundle().getEntriesList()) {
      if (files.hasPrivateInputs() && uploadedInputs.contains(entry.getPath())) {
        sources.addInputPaths(entry.getPath());
        entries.add(entry);
      } else {
        entries.add(locateReplacement(run, files, entry));
      }
    }
    replacements.ifPresent(sources::setSaved);
    sources
        .getSavedBuilder()
        .getBundleBuilder()
        .clearEntries()
        .addAllEntries(files.stampReplacements(entries));
    AddedInputs.Builder added =
        files.findNamedOutputs(restart.getTask(), restart.getOverride().getCommand()).toBuilder();
    for (String path : inputPaths) {
      String input = files.unifyPath(path);
      OptionalInt producer = files.findProducer(input);
      added.mergeFrom(
          producer.isPresent()
              ? createArtifactInput(
                  producer.getAsInt(), files.resolveOutput(producer.getAsInt(), input))
              : files.resolveSource(restart.getTask(), path, sources.getSaved()));
    }
    files.checkAddedInputs(restart.getTask(), added.build(), sources.getSaved());
    if (!added.build().equals(AddedInputs.getDefaultInstance())) {
      restart.setAddedInputs(added);
    }
    if (replacements.isPresent()) {
      List<Integer> readers = files.findReaders(sources.build(), added.build());
      restart.setSources(
          sources
              .addAllReaders(readers)
              .setSparesLiveReaders(run.graph().hasSharedWorkspace())
              .setSupersessionCount(run.header().getSupersessionCount()));
    }
  }

  private static FileEntry locateReplacement(RunView run, RestartFiles files, FileEntry entry)
      throws IOException {
    if (!entry.hasFile()) {
      throw ApiException.createInvalidRequest(
          "the replacement of \"" + entry.getPath() + "\" must be a regular file");
    }
    String path = files.locateSource(entry.getPath());
    OptionalInt producer = files.findProducer(path);
    if (producer.isPresent()) {
      throw ApiException.createInvalidRequest(
          "\"%s\" is not a source but an output of task \"%s\""
              .formatted(path, run.graph().getTaskName(producer.getAsInt())));
    }
    return entry.toBuilder().setPath(path).build();
  }

  /** Returns whether a task can have a file that the others lack. */
  boolean hasPrivateInputs();

  /** Returns {@code replacements} with the modification time that every task is to see. */
  List<FileEntry> stampReplacements(List<FileEntry> replacements);

  /** Refuses inputs that would give {@code task} an outdated copy of an output. */
  void checkAddedInputs(int task, AddedInputs added, SavedBundle upload) throws IOException;

  /** Returns the path in the run of the source that a user has named, or refuses to replace it. */
  String locateSource(String path) throws IOException;

  /** Returns every task that has read one of the replaced files, or still may. */
  List<Integer> findReaders(SourceReplacement replacement, AddedInputs added)
      throws IOException, InterruptedException;

  /** Returns {@code path} as the plan spells it. */
  String unifyPath(String path);

  OptionalInt findProducer(String path);

  /** Returns the path to add for {@code path}, which {@code producer} writes or may write. */
  String resolveOutput(int producer, String path) throws IOException;

  /** Returns what makes the source {@code path} an input of {@code task}. */
  AddedInputs resolveSource(int task, String path, SavedBundle upload) throws IOException;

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
