package dev.freezeframe.coordinator.http;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.SourceReplacement;
import java.io.IOException;

/**
 * Resolves the upload IDs in submissions and restarts. Failures are reported as a {@link
 * RouteHandler} does.
 */
public interface SourceUploads {
  /** Returns the upload's bundle, which is durable on two machines. */
  SavedBundle getSavedBundle(String uploadId) throws IOException, InterruptedException;

  /**
   * Returns the upload together with the tasks of {@code run} that read the files that it replaces.
   */
  SourceReplacement prepareReplacement(RunView run, String uploadId)
      throws IOException, InterruptedException;
}
