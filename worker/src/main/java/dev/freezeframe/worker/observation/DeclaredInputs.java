package dev.freezeframe.worker.observation;

import dev.freezeframe.action.Observations;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.files.BlobSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The observations of a workflow task's inputs, all of which count as read. */
public final class DeclaredInputs {
  private DeclaredInputs() {}

  /** Returns one observation for each distinct path of {@code inputs}. */
  public static List<Observation> observeTrees(List<FileEntry> inputs, BlobSource blobs)
      throws IOException {
    var view = new TreeView(inputs, blobs);
    List<Observation> observations = new ArrayList<>();
    for (String path : inputs.stream().map(FileEntry::getPath).distinct().toList()) {
      observations.add(Observations.observePath(view, path, Observation.Kind.TREE));
    }
    return observations;
  }
}
