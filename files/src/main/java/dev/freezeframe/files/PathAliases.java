package dev.freezeframe.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Gives files a path within {@code PATH_MAX}, which a valid relative path exceeds below a root. */
@FunctionalInterface
public interface PathAliases {
  PathAliases NONE = file -> file;

  /** Leaves room for one more name. */
  int MAX_PATH_BYTES = 3500;

  /** Returns a path to the same entry as the absolute path {@code file}. */
  Path shortenPath(Path file) throws IOException;

  /** Shortens paths by symbolic links to their ancestors, which it creates in {@code directory}. */
  static PathAliases createLinksIn(Path directory) {
    return file -> {
      Path path = file;
      while (isTooLong(path)) {
        Path ancestor = path;
        while (isTooLong(ancestor)) {
          ancestor = requireNonNull(ancestor.getParent());
        }
        if (ancestor.getNameCount() <= directory.getNameCount() + 1) {
          // A single name is too long, which the caller's system call reports.
          return path;
        }
        Path link =
            directory.resolve(
                Digests.toHex(Digests.computeDigest(ByteString.copyFromUtf8(ancestor.toString()))));
        if (!Files.exists(link, NOFOLLOW_LINKS)) {
          Files.createDirectories(directory);
          try {
            Files.createSymbolicLink(link, ancestor);
          } catch (FileAlreadyExistsException _) {
            // Another thread has just created the same link.
          }
        }
        path = link.resolve(ancestor.relativize(path));
      }
      return path;
    };
  }

  private static boolean isTooLong(Path path) {
    return path.toString().getBytes(UTF_8).length > MAX_PATH_BYTES;
  }
}
