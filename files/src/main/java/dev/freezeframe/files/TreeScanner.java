package dev.freezeframe.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Turns files into Merkle trees. Symbolic links are recorded and not followed. Not thread-safe. */
public final class TreeScanner {
  /**
   * Writing, sending and comparing trees recurses, and would overflow the stack from about 1,500.
   */
  static final int MAX_DEPTH = 512;

  private final BlobSink sink;
  private final Predicate<Path> filter;
  private final PathAliases aliases;

  /** A file that is named by itself and again through its directory is read once. */
  private final Map<Path, FileEntry> scannedEntries = new HashMap<>();

  /** The files that {@link #scanPaths} was given. If there are any, only their entries are kept. */
  private final Set<Path> namedFiles = new HashSet<>();

  private int depth;

  public TreeScanner(BlobSink sink) {
    this(sink, _ -> true);
  }

  /** Omits the files, directories and links that {@code filter} rejects. */
  public TreeScanner(BlobSink sink, Predicate<Path> filter) {
    this(sink, filter, PathAliases.NONE);
  }

  public TreeScanner(BlobSink sink, Predicate<Path> filter, PathAliases aliases) {
    this.aliases = aliases;
    this.sink = sink;
    this.filter = filter;
  }

  /**
   * Returns one entry for each accepted one of {@code paths}, which are relative to {@code root}.
   */
  public List<FileEntry> scanPaths(Path root, List<String> paths) throws IOException {
    if (depth == 0) {
      paths.forEach(path -> namedFiles.add(root.resolve(path)));
    }
    List<FileEntry> entries = new ArrayList<>();
    for (String path : paths) {
      Path file = root.resolve(path);
      if (filter.test(file)) {
        entries.add(scanFile(file, path));
      }
    }
    return entries;
  }

  /** Returns an entry named {@code entryPath} for a file, directory or symbolic link. */
  public FileEntry scanFile(Path file, String entryPath) throws IOException {
    FileEntry entry = scannedEntries.get(file);
    if (entry == null) {
      try {
        entry = scanContent(aliases.shortenPath(file));
      } catch (AccessDeniedException _) {
        throw new InvalidTreeException(file + " is not readable");
      }
      if (namedFiles.isEmpty() || namedFiles.contains(file)) {
        scannedEntries.put(file, entry);
      }
    }
    return entry.toBuilder().setPath(entryPath).build();
  }

  private FileEntry scanContent(Path file) throws IOException {
    PosixFileAttributes attributes =
        Files.readAttributes(file, PosixFileAttributes.class, NOFOLLOW_LINKS);
    FileEntry.Builder entry = FileEntry.newBuilder();
    if (attributes.isRegularFile()) {
      entry
          .setExecutable(attributes.permissions().contains(PosixFilePermission.OWNER_EXECUTE))
          .setFile(sink.addFile(file, attributes.size()));
    } else if (attributes.isDirectory()) {
      entry.setDirectory(sink.addContent(scanDirectory(file).toByteString()));
    } else if (attributes.isSymbolicLink()) {
      entry.setSymlinkTarget(decodePath(Files.readSymbolicLink(file), file));
    } else {
      throw new InvalidTreeException(file + " is not a regular file, directory or symbolic link");
    }
    return FileMetadata.recordPrivateMode(entry, attributes.permissions()).build();
  }

  private Directory scanDirectory(Path directory) throws IOException {
    if (depth == MAX_DEPTH) {
      throw new InvalidTreeException(
          "directories are nested more than %d levels deep in %.300s"
              .formatted(MAX_DEPTH, directory));
    }
    depth++;
    try {
      return Directory.newBuilder()
          .addAllEntries(scanPaths(directory, listNames(directory)))
          .build();
    } finally {
      depth--;
    }
  }

  private static List<String> listNames(Path directory) throws IOException {
    List<String> names = new ArrayList<>();
    for (Path child : LocalFiles.listChildren(directory)) {
      names.add(decodePath(child.getFileName(), child));
    }
    Collections.sort(names);
    return names;
  }

  /** Refuses a name that would silently change on its way through a string. */
  public static String decodePath(Path path, Path file) throws InvalidTreeException {
    String text = path.toString();
    if (text.indexOf(0xFFFD) >= 0) {
      throw new InvalidTreeException(
          "the name or link target of "
              + file
              + " is not valid "
              + System.getProperty("native.encoding"));
    }
    return text;
  }
}
