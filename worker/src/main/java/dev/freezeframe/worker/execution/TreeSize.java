package dev.freezeframe.worker.execution;

import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;

/**
 * What a copy of an input takes.
 *
 * @param diskBytes in whole blocks. A directory counts with the size of its listing.
 * @param maxPathLength that of its longest relative path, in characters
 */
record TreeSize(long diskBytes, int maxPathLength) {
  private static final int BLOCK_BYTES = 4096;

  static TreeSize measureTree(FileEntry entry, BlobSource blobs) throws IOException {
    if (!entry.hasDirectory()) {
      return new TreeSize(roundUpToBlocks(entry.getFile()), entry.getPath().length());
    }
    long diskBytes = roundUpToBlocks(entry.getDirectory());
    int maxChildLength = 0;
    for (FileEntry child : FileTrees.readEntries(entry, blobs)) {
      TreeSize size = measureTree(child, blobs);
      diskBytes += size.diskBytes();
      maxChildLength = Math.max(maxChildLength, 1 + size.maxPathLength());
    }
    return new TreeSize(diskBytes, entry.getPath().length() + maxChildLength);
  }

  static long roundUpToBlocks(Digest blob) {
    return Math.ceilDiv(blob.getSizeBytes(), BLOCK_BYTES) * BLOCK_BYTES;
  }
}
