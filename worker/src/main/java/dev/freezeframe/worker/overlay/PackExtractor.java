package dev.freezeframe.worker.overlay;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Creates the packed files of layers. Thread-safe. */
final class PackExtractor {
  private final BlobStore store;

  PackExtractor(BlobStore store) {
    this.store = store;
  }

  /** Divides packed {@code files} into lists, each of which one pass over one pack can create. */
  static List<List<FileEntry>> groupFiles(List<FileEntry> files) {
    List<List<FileEntry>> groups = new ArrayList<>();
    for (FileEntry file : files) {
      if (groups.isEmpty() || !isBefore(groups.getLast().getLast(), file)) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(file);
    }
    return groups;
  }

  private static boolean isBefore(FileEntry first, FileEntry second) {
    return first.getPacked().getPack().equals(second.getPacked().getPack())
        && getEndOffset(first) <= second.getPacked().getOffsetBytes();
  }

  private static long getEndOffset(FileEntry file) {
    return file.getPacked().getOffsetBytes() + file.getFile().getSizeBytes();
  }

  /**
   * Creates one list of {@link #groupFiles}, with its parent directories. After an exception, the
   * layer may contain corrupt files.
   */
  void extractFiles(Path layer, List<FileEntry> files) throws IOException {
    try (var splitter = new PackSplitter(layer, new TreeWriter(layer), new ArrayDeque<>(files))) {
      store.copyBlob(files.getFirst().getPacked().getPack(), splitter);
      splitter.finishFiles();
    }
  }

  /** Takes the content of a pack, and writes its ranges to files. */
  private static final class PackSplitter extends OutputStream {
    private final Path layer;
    private final TreeWriter writer;
    private final Queue<FileEntry> pendingFiles;
    private long offsetBytes;

    /** The first pending file, once it has been created. */
    private @Nullable OutputStream output;

    PackSplitter(Path layer, TreeWriter writer, Queue<FileEntry> pendingFiles) {
      this.layer = layer;
      this.writer = writer;
      this.pendingFiles = pendingFiles;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] buffer, int offset, int length) throws IOException {
      long bufferStart = offsetBytes;
      offsetBytes += length;
      while (!pendingFiles.isEmpty()
          && pendingFiles.element().getPacked().getOffsetBytes() <= offsetBytes) {
        FileEntry file = pendingFiles.element();
        if (output == null) {
          output = writer.createFile(file);
        }
        long start = Math.max(file.getPacked().getOffsetBytes(), bufferStart);
        long end = Math.min(getEndOffset(file), offsetBytes);
        if (start < end) {
          output.write(buffer, offset + (int) (start - bufferStart), (int) (end - start));
        }
        if (end < getEndOffset(file)) {
          return;
        }
        close();
        FileMetadata.applyModifiedTime(pendingFiles.remove(), layer.resolve(file.getPath()));
      }
    }

    void finishFiles() throws IOException {
      // Nothing is written for an empty pack, which holds empty files.
      write(new byte[0], 0, 0);
      if (!pendingFiles.isEmpty()) {
        throw new InvalidTreeException(
            "file \"" + pendingFiles.element().getPath() + "\" ends after the end of its pack");
      }
    }

    @Override
    public void close() throws IOException {
      if (output != null) {
        output.close();
        output = null;
      }
    }
  }
}
