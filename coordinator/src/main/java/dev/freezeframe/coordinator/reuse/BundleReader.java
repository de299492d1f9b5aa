package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.files.BlobSource;
import dev.freezeframe.protocol.SavedBundle;

/** Reads the blobs of saved bundles from whichever holder answers. */
@FunctionalInterface
public interface BundleReader {
  BlobSource openBundle(SavedBundle saved);
}
