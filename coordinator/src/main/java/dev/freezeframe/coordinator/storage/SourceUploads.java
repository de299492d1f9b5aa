package dev.freezeframe.coordinator.storage;

import dev.freezeframe.coordinator.reuse.BundleReader;
import dev.freezeframe.protocol.SavedBundle;
import java.io.IOException;

/**
 * Resolves the upload IDs in submissions and restarts. Failures are reported as a {@link
 * RouteHandler} does.
 */
public interface SourceUploads {
  /** Returns the upload's bundle, which is durable on two machines. */
  SavedBundle getSavedBundle(String uploadId) throws IOException, InterruptedException;

  /** Returns the upload's bundle with its regular files as the entries. */
  SavedBundle getReplacements(String uploadId) throws IOException, InterruptedException;

  BundleReader createBundleReader() throws InterruptedException;
}
