package dev.freezeframe.coordinator.raft;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Receives a replica's stored snapshot, if it has one, and then the later entries in order. */
public interface StoredLogReader {
  void readSnapshot(InputStream input) throws IOException;

  void readEntry(ByteBuffer entry) throws IOException;
}
