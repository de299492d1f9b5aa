package dev.freezeframe.client.core;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import dev.freezeframe.api.Json;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientException;
import java.io.CharConversionException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * The format of a core file: gzip, with one JSON document in each of three lines. They are a
 * header, the {@link CoreDump.Details} and the {@link CoreDump.Cut}.
 */
public final class CoreFile {
  private static final String FORMAT = "freezeframe-core";
  private static final int FORMAT_VERSION = 1;
  private static final int BUFFER_BYTES = 64 << 10;

  private record Header(@Nullable String format, int formatVersion) {}

  private CoreFile() {}

  /** {@code cut} is streamed, because it can exceed memory. */
  static void writeFile(Path file, CoreDump.Details details, ApiCall.BodyWriter cut)
      throws IOException {
    try (OutputStream content = Files.newOutputStream(file);
        OutputStream output = new GZIPOutputStream(content, BUFFER_BYTES)) {
      for (Object document : List.of(new Header(FORMAT, FORMAT_VERSION), details)) {
        Json.getMapper().writeValue(output, document);
        output.write('\n');
      }
      cut.writeTo(output);
      output.write('\n');
    }
  }

  /** Refuses a file that is damaged, of another kind or of a later version. */
  public static CoreDump readFile(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw createRefusal(file, "is a directory, not a core file");
    }
    try (InputStream content = Files.newInputStream(file);
        InputStream input = new GZIPInputStream(content, BUFFER_BYTES);
        JsonParser json = Json.getMapper().createParser(input)) {
      Header header = readDocument(json, Header.class);
      if (!FORMAT.equals(header.format())) {
        throw createRefusal(file, "is not a core file");
      }
      if (header.formatVersion() != FORMAT_VERSION) {
        throw createRefusal(
            file,
            "has format version %d, but this release reads version %d"
                .formatted(header.formatVersion(), FORMAT_VERSION));
      }
      var dump =
          new CoreDump(
              readDocument(json, CoreDump.Details.class), readDocument(json, CoreDump.Cut.class));
      // Reading to the end verifies the checksum.
      if (json.nextToken() != null) {
        throw createRefusal(file, "has data after its end");
      }
      return dump;
    } catch (ZipException | EOFException | CharConversionException | JsonProcessingException e) {
      throw createRefusal(
          file,
          "is damaged or is not a core file: "
              + Objects.requireNonNullElse(e.getMessage(), "it ends early")
                  .lines()
                  .findFirst()
                  .orElse(""));
    }
  }

  private static <T> T readDocument(JsonParser json, Class<T> type) throws IOException {
    T document =
        Json.getMapper()
            .readerFor(type)
            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .readValue(json);
    if (document == null) {
      throw new EOFException("a document is missing");
    }
    return document;
  }

  private static ClientException createRefusal(Path file, String problem) {
    return new ClientException(ClientException.Kind.REFUSED, file + " " + problem);
  }
}
