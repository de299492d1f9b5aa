package dev.freezeframe.ninja.result;

import com.google.protobuf.ByteString;
import dev.freezeframe.client.storage.EntryReceiver;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The files of one download. Most are observation tables and depfiles, which are read once and
 * discarded, so small files stay in memory until they turn out to be outputs. Several threads may
 * use it once the download has ended.
 */
public final class ReceivedFiles implements EntryReceiver {
  private static final long MAX_BUFFERED_FILE_BYTES = 64 << 10;
  private static final long MAX_BUFFERED_BYTES = 32 << 20;

  private record BufferedFile(FileEntry entry, ByteString content) {}

  private final Path stagingDirectory;
  private final Map<String, BufferedFile> bufferedFiles = new HashMap<>();
  private long bufferedBytes;

  public ReceivedFiles(Path stagingDirectory) {
    this.stagingDirectory = stagingDirectory;
  }

  @Override
  public void receiveEntry(FileEntry entry, BlobSource content) throws IOException {
    long sizeBytes = entry.getFile().getSizeBytes();
    if (entry.hasFile()
        && !entry.hasInlineContent()
        && sizeBytes <= MAX_BUFFERED_FILE_BYTES
        && bufferedBytes < MAX_BUFFERED_BYTES) {
      bufferedBytes += sizeBytes;
      bufferedFiles.put(
          entry.getPath(), new BufferedFile(entry, content.readContent(entry.getFile())));
    } else {
      bufferedFiles.remove(entry.getPath());
      new TreeWriter(stagingDirectory).writeEntry(entry, content);
    }
  }

  Path getStagingDirectory() {
    return stagingDirectory;
  }

  ByteString readFile(String name) throws IOException {
    BufferedFile file = bufferedFiles.get(name);
    return file != null
        ? file.content()
        : ByteString.copyFrom(Files.readAllBytes(stagingDirectory.resolve(name)));
  }

  /** Writes the file {@code name} to the staging directory, if it is in memory. */
  void stageFile(String name) throws IOException {
    BufferedFile file = bufferedFiles.get(name);
    if (file != null) {
      new TreeWriter(stagingDirectory)
          .writeEntry(file.entry(), (_, output) -> file.content().writeTo(output));
    }
  }
}
