package dev.freezeframe.client.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.ByteString;
import dev.freezeframe.api.Json;
import dev.freezeframe.files.AtomicFiles;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.files.ScannedBlobs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What downloads have written to one output directory, which tells their files from the user's. It
 * is kept outside that directory, so that the directory holds outputs only. Without it every file
 * counts as the user's.
 *
 * @param outputs by relative path
 */
record DownloadRecord(int formatVersion, Map<String, Output> outputs) {
  private static final int FORMAT_VERSION = 1;

  /**
   * @param signatures of the output and of every entry in it, by relative path
   * @param version from {@link OutputVersions}, if it was known
   */
  record Output(String run, Map<String, String> signatures, @Nullable String version) {}

  /** Returns the file of the record for the real path {@code outputDirectory}. */
  static Path locateRecord(Path recordDirectory, Path outputDirectory) {
    ByteString path = ByteString.copyFromUtf8(outputDirectory.toString());
    return recordDirectory.resolve(Digests.toHex(Digests.computeDigest(path)) + ".json");
  }

  static Map<String, Output> readOutputs(Path file) {
    try {
      DownloadRecord record = Json.read(Files.readAllBytes(file), DownloadRecord.class);
      return record.formatVersion() == FORMAT_VERSION ? record.outputs() : Map.of();
    } catch (IOException _) {
      return Map.of();
    }
  }

  static void writeOutputs(Path file, Map<String, Output> outputs) {
    try {
      Files.createDirectories(file.resolveSibling(""));
      byte[] content = Json.toBytes(new DownloadRecord(FORMAT_VERSION, outputs));
      AtomicFiles.replaceFile(
          file, temporaryFile -> LocalFiles.syncFile(Files.write(temporaryFile, content)));
      FileSyncs.syncDirectory(file.resolveSibling(""));
    } catch (IOException _) {
      // A read-only home directory must not fail a download.
    }
  }

  /** Returns the signatures of {@code path} and of every entry in it. */
  static Map<String, String> readSignatures(Path directory, String path, LongPaths files)
      throws IOException {
    Map<String, String> signatures = new HashMap<>();
    for (Path entry : files.listTree(directory.resolve(path))) {
      signatures.put(
          directory.relativize(entry).toString(), readSignature(files.shortenPath(entry)));
    }
    return signatures;
  }

  /** Returns whether {@code path} is the recorded entry, whose content may have been edited. */
  static boolean hasSameStatus(Path path, String signature) throws IOException {
    String status = readStatus(path);
    return signature.equals(status) || signature.startsWith(status + " ");
  }

  /** Returns false for a file whose signature has no digest. */
  static boolean isUnedited(Path path, String signature) throws IOException {
    return hasSameStatus(path, signature) && readSignature(path).equals(signature);
  }

  /** Returns a value that survives a rename and changes with an edit. */
  private static String readSignature(Path path) throws IOException {
    if (!Files.isRegularFile(path, NOFOLLOW_LINKS)) {
      return readStatus(path);
    }
    // An unreadable file equals no version.
    return readStatus(path)
        + " "
        + (Files.isReadable(path)
            ? Digests.toHex(new ScannedBlobs().addFile(path, Files.size(path)))
            : UUID.randomUUID());
  }

  private static String readStatus(Path path) throws IOException {
    BasicFileAttributes attributes =
        Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
    return attributes.size() + " " + attributes.lastModifiedTime() + " " + attributes.fileKey();
  }
}
