package dev.freezeframe.client.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.protocol.files.LocalFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * A hidden directory inside the output directory, where files wait until their download is valid.
 */
final class StagingDirectory implements Closeable {
  private final Path outputDirectory;
  private final Path path;

  StagingDirectory(Path outputDirectory) throws IOException {
    this.outputDirectory = outputDirectory;
    this.path =
        Files.createTempDirectory(
            Files.createDirectories(outputDirectory), ".freezeframe-download-");
  }

  Path getPath() {
    return path;
  }

  /**
   * Moves the files into the output directory. Directories merge, and symbolic links are replaced.
   */
  void publishFiles() throws IOException {
    moveChildren(path, outputDirectory);
  }

  @Override
  public void close() throws IOException {
    LocalFiles.deleteRecursively(path);
  }

  private static void moveChildren(Path sourceDirectory, Path targetDirectory) throws IOException {
    for (Path source : LocalFiles.listChildren(sourceDirectory)) {
      Path target = targetDirectory.resolve(source.getFileName());
      boolean sourceIsDirectory = Files.isDirectory(source, NOFOLLOW_LINKS);
      if (!Files.isDirectory(target, NOFOLLOW_LINKS)) {
        Files.move(
            source,
            target,
            sourceIsDirectory
                ? StandardCopyOption.REPLACE_EXISTING
                : StandardCopyOption.ATOMIC_MOVE);
      } else if (sourceIsDirectory) {
        moveChildren(source, target);
      } else {
        throw new IOException("cannot write the output " + target + ": a directory has that path");
      }
    }
  }
}
