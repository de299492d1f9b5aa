package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.files.BlobSource;

/** Reads the blobs of saved bundles from whichever holder answers. */
@FunctionalInterface
public interface BundleReader {
  BlobSource openBundle(SavedBundle saved);
}
