package dev.freezeframe.worker.overlay;

import dev.freezeframe.files.BlobSink;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns the changes of one task into file entries with modes, times and hard links. */
final class ChangeScanner {
  private final BlobSink sink;
  private final int umask;
  private final UpperLayer upper;
  private final List<FileEntry.Builder> entries = new ArrayList<>();

  /** The first entry of each regular file, by device and inode number. */
  private final Map<List<Long>, FileEntry.Builder> entriesByInode = new HashMap<>();

  ChangeScanner(BlobSink sink, int umask, UpperLayer upper) {
    this.upper = upper;
    this.sink = sink;
    this.umask = umask;
  }

  List<FileEntry> scanChanges(List<UpperLayer.Change> changes) throws IOException {
    for (UpperLayer.Change change : changes) {
      FileEntry.Builder entry =
          change.file().isPresent()
              ? scanFile(FileStatus.readStatus(change.file().get()), change)
              : FileEntry.newBuilder().setDeleted(true);
      entries.add(entry.setPath(change.path()));
    }
    return entries.stream().map(FileEntry.Builder::build).toList();
  }

  private FileEntry.Builder scanFile(FileStatus status, UpperLayer.Change change)
      throws IOException {
    List<Long> inode = List.of(status.device(), status.inode());
    FileEntry.Builder first = entriesByInode.get(inode);
    if (first != null) {
      return first
          .setHardLinkId(FileMetadata.computeHardLinkId(first.getPath(), first.getModifiedTimeNs()))
          .clone();
    }
    int mode = status.mode();
    if (status.isDirectory()) {
      mode = (mode & ~FileMetadata.PERMISSION_BITS) | upper.readMode(status.path());
    } else if (status.isRegularFile() && (mode & FileMetadata.OWNER_READ_BIT) == 0) {
      FileMetadata.grantOwnerAccess(status.path());
    }
    FileEntry.Builder entry =
        status.isDirectory()
            ? FileEntry.newBuilder()
                .setDirectory(sink.addContent(Directory.getDefaultInstance().toByteString()))
            : new TreeScanner(sink).scanFile(status.path(), change.path()).toBuilder().clearMode();
    if (status.isRegularFile()) {
      entriesByInode.put(inode, entry);
    } else if (status.isDirectory()) {
      UpperLayer.Kind kind = change.kind();
      entry.setCreated(kind == UpperLayer.Kind.CONTENT || kind == UpperLayer.Kind.REPLACEMENT);
      if (kind == UpperLayer.Kind.MODE || kind == UpperLayer.Kind.REPLACEMENT) {
        // Even the default mode has to replace the earlier one.
        entry.setMode(mode & FileMetadata.PERMISSION_BITS);
      }
    }
    return FileMetadata.recordMode(entry, mode, umask)
        .setModifiedTimeNs(status.modifiedTimeNanos());
  }
}
