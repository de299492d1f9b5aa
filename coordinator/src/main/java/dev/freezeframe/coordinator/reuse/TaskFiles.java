package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.FileView;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.util.List;

/** The files of one task of a Ninja build, for describing it. */
public final class TaskFiles {
  private final RunFiles files;
  private final FileView view;

  /** The ancestors of {@code task} that have not succeeded contribute no files. */
  public TaskFiles(RunView run, int task, BundleReader bundles) {
    this.files = new RunFiles(run, bundles);
    this.view = files.createView(task);
  }

  public FileView getView() {
    return view;
  }

  public List<Observation> loadObservations(AttemptResult result) throws IOException {
    return files.loadObservations(result);
  }
}
