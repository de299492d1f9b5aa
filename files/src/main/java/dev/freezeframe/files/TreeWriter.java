package dev.freezeframe.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;

/**
 * Creates files below a root directory. An entry replaces whatever is at its path, except that
 * directories merge. Nothing is written through a symbolic link or outside the root. Not
 * thread-safe.
 */
public final class TreeWriter {
  private static final Set<StandardOpenOption> CREATE_OPTIONS =
      Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);

  // The umask applies to both modes.
  private static final FileAttribute<?> EXECUTABLE_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxrwxrwx"));
  private static final FileAttribute<?> REGULAR_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-rw-rw-"));

  private final Path root;
  private final PathAliases aliases;

  /** Paths that are known to be real directories, as are all of their ancestors. */
  private final Set<String> checkedDirectories = new HashSet<>();

  public TreeWriter(Path root) {
    this(root, PathAliases.NONE);
  }

  public TreeWriter(Path root, PathAliases aliases) {
    this.root = root;
    this.aliases = aliases;
  }

  /** Writes {@code entry} and everything below it. */
  public void writeTree(FileEntry entry, BlobSource blobs) throws IOException {
    writeEntry(entry, blobs);
    for (FileEntry child : FileTrees.listChildren(entry, blobs)) {
      writeTree(child, blobs);
    }
  }

  /** Writes a file, a symbolic link, or a directory without its children. */
  public void writeEntry(FileEntry entry, BlobSource blobs) throws IOException {
    switch (entry.getContentCase()) {
      case FILE -> {
        try (OutputStream output = createFile(entry)) {
          if (entry.hasInlineContent()) {
            entry.getInlineContent().writeTo(output);
          } else {
            blobs.copyBlob(entry.getFile(), output);
          }
        }
      }
      case DIRECTORY -> {
        createDirectory(entry.getPath());
        if (FileMetadata.hasWritableDirectoryMode(entry)) {
          FileMetadata.applyMode(entry, createParents(entry.getPath()));
        }
      }
      case SYMLINK_TARGET ->
          SymbolicLinks.createLink(
              clearPath(entry.getPath()),
              entry.getSymlinkTarget(),
              parsePath(entry.getSymlinkTarget()));
      case DELETED -> clearPath(entry.getPath());
      case CONTENT_NOT_SET ->
          throw new InvalidTreeException("entry \"" + entry.getPath() + "\" has no content");
    }
  }

  /** Replaces whatever is at the path of {@code entry} with an empty file, and opens it. */
  public OutputStream createFile(FileEntry entry) throws IOException {
    FileAttribute<?> mode = entry.getExecutable() ? EXECUTABLE_MODE : REGULAR_MODE;
    FileChannel file;
    try {
      file = FileChannel.open(createParents(entry.getPath()), CREATE_OPTIONS, mode);
    } catch (FileAlreadyExistsException _) {
      file = FileChannel.open(clearPath(entry.getPath()), CREATE_OPTIONS, mode);
    }
    if (entry.hasMode()) {
      try {
        FileMetadata.applyMode(entry, createParents(entry.getPath()));
      } catch (IOException e) {
        file.close();
        throw e;
      }
    }
    return new SparseFile(file);
  }

  private void createDirectory(String path) throws IOException {
    if (!checkedDirectories.contains(path)) {
      Path directory = createParents(path);
      if (!Files.isDirectory(directory, NOFOLLOW_LINKS)) {
        replaceWithDirectory(directory);
      }
      checkedDirectories.add(path);
    }
  }

  /** Tolerates another writer that creates the same new directory concurrently. */
  private static void replaceWithDirectory(Path directory) throws IOException {
    try {
      Files.createDirectory(directory);
    } catch (FileAlreadyExistsException _) {
      if (!Files.isDirectory(directory, NOFOLLOW_LINKS)) {
        Files.deleteIfExists(directory);
        Files.createDirectory(directory);
      }
    }
  }

  /** Deletes whatever is at {@code path}, creates its parents and returns its location on disk. */
  public Path clearPath(String path) throws IOException {
    Path file = createParents(path);
    if (Files.exists(file, NOFOLLOW_LINKS)) {
      LocalFiles.deleteRecursively(file);
      if (checkedDirectories.contains(path)) {
        checkedDirectories.removeIf(directory -> FileTrees.isWithin(directory, path));
      }
    }
    return file;
  }

  /** Creates the directories above {@code path}, and returns its location on disk. */
  public Path createParents(String path) throws IOException {
    int separatorIndex = path.lastIndexOf('/');
    String name = path.substring(separatorIndex + 1);
    if (name.isEmpty() || name.equals(".") || name.equals("..") || path.startsWith("/")) {
      throw new InvalidTreeException("path \"" + path + "\" is not relative and normalized");
    }
    if (separatorIndex > 0) {
      createDirectory(path.substring(0, separatorIndex));
    }
    return aliases.shortenPath(root.resolve(parsePath(path)));
  }

  private static Path parsePath(String path) throws InvalidTreeException {
    try {
      return Path.of(path);
    } catch (InvalidPathException e) {
      throw new InvalidTreeException("path \"" + path + "\" is invalid: " + e.getReason());
    }
  }
}
