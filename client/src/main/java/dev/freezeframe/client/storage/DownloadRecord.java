package dev.freezeframe.client.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.ByteString;
import dev.freezeframe.api.Json;
import dev.freezeframe.files.Digests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;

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
   */
  record Output(String run, Map<String, String> signatures) {}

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
      Files.write(file, Json.toBytes(new DownloadRecord(FORMAT_VERSION, outputs)));
    } catch (IOException _) {
      // A read-only home directory must not fail a download.
    }
  }

  /** Returns a value that survives a rename and changes with an edit. */
  static String readSignature(Path path) throws IOException {
    BasicFileAttributes attributes =
        Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
    return attributes.size() + " " + attributes.lastModifiedTime() + " " + attributes.fileKey();
  }
}
