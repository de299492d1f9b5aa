package dev.freezeframe.ninja.run;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.ninja.state.StateDirectory;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The last submission from a build directory, and the history and digests saved with it. */
final class SubmissionState {
  private final StateDirectory directory;
  private final BuildHistory history;
  private final FileDigests digests;

  /** The fields of the stored state other than the history and the digests. */
  private BuildState submission = BuildState.getDefaultInstance();

  SubmissionState(StateDirectory directory, BuildHistory history, FileDigests digests) {
    this.directory = directory;
    this.history = history;
    this.digests = digests;
  }

  /** Returns the state with which the run of an earlier command is collected. */
  static SubmissionState restoreState(StateDirectory directory, BuildState stored) {
    SubmissionState state =
        new SubmissionState(
            directory, new BuildHistory(stored, directory), FileDigests.forSubmittedRun(stored));
    state.setSubmission(stored);
    return state;
  }

  StateDirectory getDirectory() {
    return directory;
  }

  BuildHistory getHistory() {
    return history;
  }

  FileDigests getDigests() {
    return digests;
  }

  BuildState getSubmission() {
    return submission;
  }

  /** Takes the fields of {@code stored} that describe a submission, and writes nothing. */
  void setSubmission(BuildState stored) {
    submission =
        stored.toBuilder()
            .clearFormatVersion()
            .clearFiles()
            .clearPacks()
            .clearEdges()
            .clearTables()
            .build();
  }

  TreeView createSubmittedView() {
    return new TreeView(submission.getWorkspace().getRootsList(), directory);
  }

  /** Returns whether a restart has replaced an input of the manifest, so the plan is outdated. */
  boolean needsNewManifest(RunStatus status) {
    BuildWorkspace workspace = submission.getWorkspace();
    return status.overrides().stream()
        .map(RunStatus.AppliedOverride::source)
        .anyMatch(
            source ->
                source != null
                    && workspace
                        .getManifestInputsList()
                        .contains(
                            Path.of(workspace.getBuildDirectory()).resolve(source).toString()));
  }

  void saveSubmission(BuildState next) throws IOException {
    CompletableFuture<ByteString> digestState =
        CompletableFuture.supplyAsync(digests::serializeState);
    saveSubmission(next, history.serializeState(), digestState.join());
  }

  void saveSubmission(BuildState next, ByteString serializedHistory, ByteString serializedDigests)
      throws IOException {
    submission = next;
    directory.writeState(List.of(next.toByteString(), serializedHistory, serializedDigests));
    Set<Digest> blobs = new HashSet<>(history.getTableDigests());
    blobs.addAll(next.getDirectoryBlobsList());
    directory.retainBlobs(blobs);
  }
}
