package dev.freezeframe.client.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.commons.compress.archivers.ArchiveEntry;
import org.apache.commons.compress.archivers.ArchiveInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * Finds a secret in a tar or zip archive, or in a file that gzip, bzip2 or xz has compressed.
 *
 * <p>Published archives contain keys for tests, and files named {@code .env}. Such an entry
 * therefore counts only if its mode denies others read access.
 */
final class ArchivedSecrets {
  /** Bounds the time for one archive. What follows is not examined. */
  private static final long MAX_EXPANDED_BYTES = 32 << 20;

  private static final int MAX_DECOMPRESSOR_KIB = 128 << 10;
  private static final int OTHERS_READ_BIT = 04;
  private static final int HEADER_BYTES = 512;
  private static final int TAR_MAGIC_OFFSET = 257;
  private static final String TAR_MAGIC = "ustar";
  private static final String ZIP_MAGIC = "PK\3\4";
  private static final List<String> COMPRESSION_MAGICS = List.of("\37\213", "BZh", "\3757zXZ");

  private ArchivedSecrets() {}

  /** Returns false after a few bytes if {@code file} is no archive. */
  static boolean containsSecret(InputStream file) {
    try {
      InputStream input = new BufferedInputStream(file, HEADER_BYTES);
      String header = peekHeader(input);
      if (!isCompressed(header)) {
        return isContainer(header) && searchEntries(new BufferedInputStream(input));
      }
      try (InputStream expanded =
          new BufferedInputStream(
              limitInput(
                  new CompressorStreamFactory(/* decompressUntilEOF= */ true, MAX_DECOMPRESSOR_KIB)
                      .createCompressorInputStream(new BufferedInputStream(input))))) {
        return isContainer(peekHeader(expanded))
            ? searchEntries(expanded)
            : CredentialKind.classifyStream(expanded).isPresent();
      }
    } catch (IOException | RuntimeException _) {
      // The archive is damaged, encrypted or over the limit, or the file only resembles one.
      return false;
    }
  }

  private static boolean searchEntries(InputStream input) throws IOException {
    try (ArchiveInputStream<?> archive =
        peekHeader(input).startsWith(ZIP_MAGIC)
            ? new ZipArchiveInputStream(input)
            : new TarArchiveInputStream(limitInput(input))) {
      BoundedInputStream contents = limitInput(archive);
      while (contents.getRemaining() > 0) {
        ArchiveEntry entry = archive.getNextEntry();
        if (entry == null) {
          return false;
        }
        if (!entry.isDirectory() && isSecret(entry, contents)) {
          return true;
        }
      }
      return false;
    }
  }

  private static boolean isSecret(ArchiveEntry entry, InputStream content) throws IOException {
    List<String> names = Arrays.asList(entry.getName().split("/", -1));
    Optional<CredentialKind> kind =
        CredentialKind.classifyStream(content)
            .or(() -> CredentialKind.classifyFileName(names.getLast()));
    boolean isPrivate =
        entry instanceof TarArchiveEntry tarEntry && (tarEntry.getMode() & OTHERS_READ_BIT) == 0;
    return names.stream().anyMatch(CredentialKind.SECRET_DIRECTORY_NAMES::contains)
        || kind.filter(found -> isPrivate || found.isClusterCredential()).isPresent();
  }

  private static boolean isContainer(String text) {
    return text.startsWith(ZIP_MAGIC) || text.startsWith(TAR_MAGIC, TAR_MAGIC_OFFSET);
  }

  private static boolean isCompressed(String text) {
    return COMPRESSION_MAGICS.stream().anyMatch(text::startsWith);
  }

  /** Returns one character for each byte. */
  private static String peekHeader(InputStream input) throws IOException {
    input.mark(HEADER_BYTES);
    String header = new String(input.readNBytes(HEADER_BYTES), ISO_8859_1);
    input.reset();
    return header;
  }

  private static BoundedInputStream limitInput(InputStream input) throws IOException {
    return BoundedInputStream.builder().setInputStream(input).setMaxCount(MAX_EXPANDED_BYTES).get();
  }
}
