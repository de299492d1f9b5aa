package dev.freezeframe.worker.observation;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.ChangedView;
import dev.freezeframe.action.DigestSource;
import dev.freezeframe.action.Observations;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.worker.sandbox.SandboxLauncher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Computes the observations of a workflow task.
 *
 * @param inputs the entries that were written to its working directory, with relative paths
 */
public record WorkflowObserver(List<FileEntry> inputs, BlobSource blobs) {
  private static final Path WORKING_DIRECTORY = SandboxLauncher.WORKING_DIRECTORY;

  /** Returns one observation for each distinct input path, whether or not the task has read it. */
  public List<Observation> observeInputs() throws IOException {
    var view = new TreeView(inputs, blobs);
    List<Observation> observations = new ArrayList<>();
    for (String path : inputs.stream().map(FileEntry::getPath).distinct().toList()) {
      observations.add(Observations.observePath(view, path, Observation.Kind.TREE));
    }
    return observations;
  }

  /** Adds the host files of a task that ran in namespaces, unless some of them are unknown. */
  public Optional<List<Observation>> observeInputsAndHost(
      AccessRecorder recorder, List<String> outputs, DigestSource hostDigests) throws IOException {
    List<Observation> observed = observeInputs();
    return recorder
        .collectObservations(createScope(outputs), hostDigests)
        .map(host -> Stream.concat(observed.stream(), host.stream()).toList());
  }

  /** The working directory matters only for its links, which can lead to the host. */
  private ObservationScope createScope(List<String> outputs) {
    List<FileEntry> roots = new ArrayList<>();
    roots.add(
        FileEntry.newBuilder()
            .setPath(WORKING_DIRECTORY.toString())
            .setDirectory(Digest.getDefaultInstance())
            .setInlineContent(ByteString.EMPTY)
            .build());
    for (FileEntry input : inputs) {
      roots.add(
          input.toBuilder().setPath(WORKING_DIRECTORY.resolve(input.getPath()).toString()).build());
    }
    Stream<Path> parents =
        Stream.concat(inputs.stream().map(FileEntry::getPath), outputs.stream())
            .map(path -> WORKING_DIRECTORY.resolve(path).getParent());
    // The changes add the directories above the inputs, which a task can rename too.
    ChangedView view = new ChangedView(new TreeView(roots, blobs));
    roots.forEach(view::applyChange);
    return new ObservationScope(
        view,
        ObservationScope.addAncestors(Stream.concat(Stream.of(WORKING_DIRECTORY), parents)),
        path -> FileTrees.isWithin(path, WORKING_DIRECTORY.toString()),
        List.of(),
        /* observesTimestamps= */ false);
  }
}
