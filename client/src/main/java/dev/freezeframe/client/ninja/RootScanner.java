package dev.freezeframe.client.ninja;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.files.LocalFiles;
import dev.freezeframe.protocol.files.ScannedBlobs;
import dev.freezeframe.protocol.files.TreeScanner;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Turns source and build directories into Merkle trees, in parallel and with cached digests. Unlike
 * a {@link TreeScanner} it records modification times and leaves out sockets, FIFOs and devices.
 */
final class RootScanner {
  /** A blob costs each worker a file of its own, which takes far longer than sending this again. */
  private static final int MAX_INLINE_FILE_BYTES = 1024;

  private final FileDigests digests;
  private final Set<Path> excludedPaths;
  private final ScannedBlobs blobs;

  RootScanner(FileDigests digests, Set<Path> excludedPaths, ScannedBlobs blobs) {
    this.digests = digests;
    this.excludedPaths = excludedPaths;
    this.blobs = blobs;
  }

  FileEntry scanRoot(Path root) throws IOException {
    return FileEntry.newBuilder()
        .setPath(root.toString())
        .setDirectory(scanDirectory(root))
        .build();
  }

  private Digest scanDirectory(Path directory) throws IOException {
    List<FileEntry> entries =
        LocalFiles.listChildren(directory).parallelStream()
            .filter(child -> !excludedPaths.contains(child))
            .flatMap(child -> scanChild(child).stream())
            .sorted(Comparator.comparing(FileEntry::getPath))
            .toList();
    return blobs.addContent(Directory.newBuilder().addAllEntries(entries).build().toByteString());
  }

  private Optional<FileEntry> scanChild(Path file) {
    try {
      PosixFileAttributes attributes =
          Files.readAttributes(file, PosixFileAttributes.class, NOFOLLOW_LINKS);
      FileEntry.Builder entry =
          FileEntry.newBuilder().setPath(TreeScanner.decodePath(file.getFileName(), file));
      if (attributes.isRegularFile()) {
        entry
            .setFile(digests.getDigest(file))
            .setExecutable(attributes.permissions().contains(PosixFilePermission.OWNER_EXECUTE))
            .setModifiedTimeNs(attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS));
        blobs.addHashedFile(file, entry.getFile());
        if (entry.getFile().getSizeBytes() <= MAX_INLINE_FILE_BYTES) {
          entry.setInlineContent(blobs.readContent(entry.getFile()));
        }
      } else if (attributes.isSymbolicLink()) {
        entry.setSymlinkTarget(TreeScanner.decodePath(Files.readSymbolicLink(file), file));
      } else if (attributes.isDirectory() && !holdsClusterKeys(file)) {
        entry.setDirectory(scanDirectory(file));
      } else {
        return Optional.empty();
      }
      return Optional.of(entry.build());
    } catch (NoSuchFileException _) {
      // A temporary file has been deleted since its directory was listed.
      return Optional.empty();
    } catch (IOException e) {
      throw new InvalidWorkflowException(
          "cannot upload " + file + " (" + e + "); --exclude leaves it out");
    }
  }

  /**
   * Recognizes the directory of a cluster or a node, which a user may have started inside the
   * project.
   */
  private static boolean holdsClusterKeys(Path directory) {
    return Files.exists(directory.resolve("ca.pem"))
        && Stream.of("join-token", "node.properties")
            .map(directory::resolve)
            .anyMatch(Files::exists);
  }
}
