package dev.freezeframe.client.storage;

import dev.freezeframe.files.BlobSource;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;

/** Takes the entries of a download. An entry replaces an earlier one with the same path. */
@FunctionalInterface
public interface EntryReceiver {
  /** Must read the content of a regular file from {@code content} exactly once. */
  void receiveEntry(FileEntry entry, BlobSource content) throws IOException;
}
