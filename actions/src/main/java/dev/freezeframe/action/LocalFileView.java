package dev.freezeframe.action;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * This machine's file system, which covers all absolute paths. It reads the status of each path
 * once, so a later change needs a new instance. Thread-safe.
 */
public final class LocalFileView implements FileView {
  /** Calls {@code lstat}. */
  @FunctionalInterface
  public interface StatusSource {
    /** Returns nothing if {@code path} is absent, or in a directory that may not be searched. */
    Optional<FileStatus> findStatus(String path) throws IOException;
  }

  private final DigestSource digests;
  private final StatusSource statusSource;
  private final Map<String, Optional<FileStatus>> statuses = new ConcurrentHashMap<>();

  public LocalFileView(DigestSource digests) {
    this(digests, LocalFileView::readPortableStatus);
  }

  /** The view is thread-safe only if {@code statusSource} is. */
  public LocalFileView(DigestSource digests, StatusSource statusSource) {
    this.digests = digests;
    this.statusSource = statusSource;
  }

  @Override
  public boolean covers(String path) {
    return path.startsWith("/");
  }

  @Override
  public Optional<FileEntry> findEntry(String path) throws IOException {
    Optional<FileStatus> status = findStatus(path);
    try {
      return status.isEmpty() ? Optional.empty() : Optional.of(describeFile(status.get(), digests));
    } catch (FileSystemException | InvalidTreeException e) {
      throw new UnknownAnswerException("cannot read " + path + ": " + e);
    }
  }

  @Override
  public List<FileEntry> listEntries(String directory) throws IOException {
    List<FileEntry> entries = new ArrayList<>();
    try {
      for (Path child : LocalFiles.listChildren(Path.of(directory))) {
        String name = TreeScanner.decodePath(child.getFileName(), child);
        FileStatus status = FileStatus.readStatus(child);
        entries.add(describeType(status, _ -> Digest.getDefaultInstance()).setPath(name).build());
      }
    } catch (FileSystemException | InvalidTreeException e) {
      throw new UnknownAnswerException("cannot list " + directory + ": " + e);
    }
    return entries;
  }

  /** Like {@link #findEntry}, but reads no file's content. */
  public Optional<FileStatus> findStatus(String path) throws IOException {
    Optional<FileStatus> status = statuses.get(path);
    if (status == null) {
      Optional<FileStatus> read = readStatus(path);
      status = statuses.computeIfAbsent(path, _ -> read);
    }
    return status;
  }

  private Optional<FileStatus> readStatus(String path) throws IOException {
    int separator = path.lastIndexOf('/');
    if (separator > 0) {
      Optional<FileStatus> parent = findStatus(path.substring(0, separator));
      if (parent.isEmpty() || !parent.get().isDirectory()) {
        return parent.filter(FileStatus::isSymbolicLink);
      }
    }
    return statusSource.findStatus(path);
  }

  private static Optional<FileStatus> readPortableStatus(String path) throws IOException {
    try {
      return Optional.of(FileStatus.readStatus(Path.of(path)));
    } catch (NoSuchFileException | AccessDeniedException _) {
      // A search path may include another user's directory, in which nothing is found.
      return Optional.empty();
    } catch (FileSystemException e) {
      throw new UnknownAnswerException("cannot read the status of " + path + ": " + e);
    }
  }

  /** Returns the entry of one local file, directory or symbolic link. */
  public static FileEntry describeFile(FileStatus file, DigestSource digests) throws IOException {
    FileEntry.Builder entry = describeType(file, digests).setPath(file.path().toString());
    if (entry.getContentCase() == FileEntry.ContentCase.CONTENT_NOT_SET) {
      throw new UnknownAnswerException(file.path() + " is a device, socket or FIFO");
    }
    return entry.build();
  }

  private static FileEntry.Builder describeType(FileStatus file, DigestSource digests)
      throws IOException {
    FileEntry.Builder entry = FileEntry.newBuilder();
    if (file.isRegularFile()) {
      entry
          .setFile(digests.getDigest(file))
          .setExecutable(file.isExecutable())
          .setModifiedTimeNs(file.modifiedTimeNanos());
    } else if (file.isDirectory()) {
      entry.setDirectory(Digest.getDefaultInstance());
    } else if (file.isSymbolicLink()) {
      entry.setSymlinkTarget(
          TreeScanner.decodePath(Files.readSymbolicLink(file.path()), file.path()));
    }
    return entry;
  }
}
