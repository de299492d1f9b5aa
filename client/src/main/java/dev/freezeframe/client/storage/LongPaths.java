package dev.freezeframe.client.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.files.PathAliases;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Reaches the files of a download whose absolute paths exceed {@code PATH_MAX}, through links in a
 * temporary directory that it creates when needed. Parameters and listings have the unshortened
 * paths. Thread-safe.
 */
final class LongPaths implements PathAliases, Closeable {
  private final Path linkDirectory =
      Path.of(System.getProperty("java.io.tmpdir"), "freezeframe-paths-" + UUID.randomUUID())
          .toAbsolutePath();
  private final PathAliases links = PathAliases.createLinksIn(linkDirectory);

  @Override
  public synchronized Path shortenPath(Path file) throws IOException {
    return links.shortenPath(file);
  }

  /** Follows no link in the last name. */
  boolean isDirectory(Path path) throws IOException {
    return Files.isDirectory(shortenPath(path), NOFOLLOW_LINKS);
  }

  List<Path> listChildren(Path directory) throws IOException {
    return LocalFiles.listChildren(shortenPath(directory)).stream()
        .map(child -> directory.resolve(child.getFileName()))
        .toList();
  }

  /** Returns {@code root} and every entry below it, without following links. */
  List<Path> listTree(Path root) throws IOException {
    List<Path> entries = new ArrayList<>(List.of(root));
    for (int index = 0; index < entries.size(); index++) {
      if (isDirectory(entries.get(index))) {
        entries.addAll(listChildren(entries.get(index)));
      }
    }
    return entries;
  }

  @Override
  public void close() throws IOException {
    if (Files.exists(linkDirectory)) {
      LocalFiles.deleteRecursively(linkDirectory);
    }
  }
}
