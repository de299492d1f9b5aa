package dev.freezeframe.client.storage;

import dev.freezeframe.files.LocalFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A hidden directory inside the output directory, where files wait until their download is valid.
 */
final class StagingDirectory implements Closeable {
  private static final String PREFIX = ".freezeframe-download-";
  private static final Pattern NAME = Pattern.compile(Pattern.quote(PREFIX) + "(\\d{1,9})-\\d+");

  private final Path path;

  StagingDirectory(Path outputDirectory) throws IOException {
    deleteAbandonedDirectories(Files.createDirectories(outputDirectory));
    path = Files.createTempDirectory(outputDirectory, PREFIX + ProcessHandle.current().pid() + "-");
  }

  Path getPath() {
    return path;
  }

  @Override
  public void close() throws IOException {
    LocalFiles.deleteRecursively(path);
  }

  private static void deleteAbandonedDirectories(Path outputDirectory) throws IOException {
    for (Path child : LocalFiles.listChildren(outputDirectory)) {
      Matcher name = NAME.matcher(String.valueOf(child.getFileName()));
      if (name.matches() && ProcessHandle.of(Long.parseLong(name.group(1))).isEmpty()) {
        LocalFiles.deleteRecursively(child);
      }
    }
  }
}
