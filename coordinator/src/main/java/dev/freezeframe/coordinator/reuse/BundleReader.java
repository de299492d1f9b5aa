package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.ObservationTables;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.ObservationTable;
import dev.freezeframe.protocol.SavedBundle;
import java.io.IOException;

/** Reads the blobs of saved bundles from whichever holder answers. */
@FunctionalInterface
public interface BundleReader {
  BlobSource openBundle(SavedBundle saved);

  /** Reads a table that many tasks and runs share, so an implementation may cache it. */
  default ObservationTable readSharedTable(SavedBundle saved, Digest blob) throws IOException {
    return ObservationTables.decodeTable(openBundle(saved).readContent(blob));
  }
}
