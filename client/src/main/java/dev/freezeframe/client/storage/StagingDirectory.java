package dev.freezeframe.client.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.freezeframe.api.Json;
import dev.freezeframe.files.AtomicFiles;
import dev.freezeframe.files.LocalFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A hidden directory inside the output directory, where files wait until their download is valid.
 * Its user holds the {@link DownloadLock}.
 */
final class StagingDirectory implements Closeable {
  private static final String PREFIX = ".freezeframe-download-";
  private static final Pattern NAME = Pattern.compile(Pattern.quote(PREFIX) + "\\d{1,9}-\\d+");

  private final Path directory;

  private StagingDirectory(Path directory) {
    this.directory = directory;
  }

  static StagingDirectory createDirectory(Path outputDirectory) throws IOException {
    StagingDirectory staging =
        new StagingDirectory(
            Files.createTempDirectory(
                outputDirectory, PREFIX + ProcessHandle.current().pid() + "-"));
    Files.createDirectory(staging.getPath());
    return staging;
  }

  static List<StagingDirectory> listDirectories(Path outputDirectory) throws IOException {
    return LocalFiles.listChildren(outputDirectory).stream()
        .filter(child -> NAME.matcher(String.valueOf(child.getFileName())).matches())
        .filter(child -> Files.isDirectory(child, NOFOLLOW_LINKS))
        .map(StagingDirectory::new)
        .toList();
  }

  /** Returns the root of the staged outputs. */
  Path getPath() {
    return directory.resolve("outputs");
  }

  /** The staged outputs must be durable already, since the next download may publish them. */
  void writePendingPublication(PendingPublication publication) throws IOException {
    AtomicFiles.replaceFile(
        getPublicationFile(),
        file -> LocalFiles.syncFile(Files.write(file, Json.toBytes(publication))));
    FileSyncs.syncDirectory(directory);
    FileSyncs.syncDirectory(directory.resolveSibling(""));
  }

  /** Returns nothing if the download ended before it changed the output directory. */
  Optional<PendingPublication> readPendingPublication() throws IOException {
    try {
      return Optional.ofNullable(
              Json.read(Files.readAllBytes(getPublicationFile()), PendingPublication.class))
          .filter(PendingPublication::isValid)
          .filter(_ -> Files.isDirectory(getPath(), NOFOLLOW_LINKS));
    } catch (NoSuchFileException | JsonProcessingException _) {
      return Optional.empty();
    }
  }

  @Override
  public void close() throws IOException {
    // First, so that a partly deleted output is never published.
    if (Files.deleteIfExists(getPublicationFile())) {
      FileSyncs.syncDirectory(directory);
    }
    LocalFiles.deleteRecursively(directory);
  }

  private Path getPublicationFile() {
    return directory.resolve("publication.json");
  }
}
