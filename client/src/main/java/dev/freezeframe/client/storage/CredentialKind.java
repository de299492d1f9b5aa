package dev.freezeframe.client.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/** What gives access to a cluster. A file is recognized by its content, whatever its name. */
enum CredentialKind {
  CLIENT_CONFIGURATION("a client configuration with a token"),
  USER_TOKEN("a file with a user token"),
  JOIN_TOKEN("a file with a join token"),
  PRIVATE_KEY("a private key of a cluster or node"),
  CLUSTER_DIRECTORY("the directory of a cluster"),
  NODE_DIRECTORY("the directory of a node");

  /** A larger file is not parsed as a client configuration, but its token is found. */
  private static final int MAX_DOCUMENT_BYTES = 64 << 10;

  private static final int CHUNK_BYTES = 256 << 10;

  /** Exceeds what the pattern of a token has to see. */
  private static final int CHUNK_OVERLAP_BYTES = 4 << 10;

  /** The last character encodes only four bits. */
  private static final Pattern USER_TOKEN_FORMAT =
      Pattern.compile("\\bfft_[\\w-]{42}[AEIMQUYcgkosw048](?![\\w-])");

  private static final Pattern JOIN_TOKEN_FORMAT = Pattern.compile("ffjoin1\\.[\\w-]{80,}\\.");

  /**
   * A P-256 key without its public half, as nodes write it. OpenSSL and Go include that half, so
   * the keys that projects keep for their tests do not match.
   */
  private static final String PRIVATE_KEY_PREFIX = "MEECAQAwEwYHKoZIzj0CAQYIKoZIzj0DAQcEJzAlAgEBBC";

  private final String description;

  CredentialKind(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }

  static Optional<CredentialKind> classifyFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] chunk = input.readNBytes(CHUNK_BYTES);
      if (chunk.length < CHUNK_BYTES) {
        return classifyContent(chunk, 0, chunk.length);
      }
      int length = CHUNK_BYTES;
      Optional<CredentialKind> kind = findToken(new String(chunk, ISO_8859_1));
      while (kind.isEmpty() && length == CHUNK_BYTES) {
        System.arraycopy(chunk, length - CHUNK_OVERLAP_BYTES, chunk, 0, CHUNK_OVERLAP_BYTES);
        length =
            CHUNK_OVERLAP_BYTES
                + input.readNBytes(chunk, CHUNK_OVERLAP_BYTES, CHUNK_BYTES - CHUNK_OVERLAP_BYTES);
        kind = findToken(new String(chunk, 0, length, ISO_8859_1));
      }
      return kind;
    }
  }

  static Optional<CredentialKind> classifyContent(byte[] buffer, int offset, int length) {
    // A substring search is vectorized, so each slower test has one before it.
    String text = new String(buffer, offset, length, ISO_8859_1);
    if (length <= MAX_DOCUMENT_BYTES
        && text.contains("\"ca_certificate\"")
        && isClientConfiguration(buffer, offset, length)) {
      return Optional.of(CLIENT_CONFIGURATION);
    }
    return text.stripLeading().startsWith("-----BEGIN") && text.contains(PRIVATE_KEY_PREFIX)
        ? Optional.of(PRIVATE_KEY)
        : findToken(text);
  }

  private static Optional<CredentialKind> findToken(String text) {
    if (text.contains("fft_") && containsUserToken(text)) {
      return Optional.of(USER_TOKEN);
    }
    return text.contains("ffjoin1.") && JOIN_TOKEN_FORMAT.matcher(text).find()
        ? Optional.of(JOIN_TOKEN)
        : Optional.empty();
  }

  static Optional<CredentialKind> classifyDirectory(Path directory) {
    if (!Files.exists(directory.resolve("ca.pem"))) {
      return Optional.empty();
    }
    if (Files.exists(directory.resolve("node.properties"))) {
      return Optional.of(NODE_DIRECTORY);
    }
    return Files.exists(directory.resolve("join-token"))
        ? Optional.of(CLUSTER_DIRECTORY)
        : Optional.empty();
  }

  private static boolean isClientConfiguration(byte[] buffer, int offset, int length) {
    try {
      JsonNode document = Json.getMapper().readTree(buffer, offset, length);
      return document.has("endpoints") && !document.path("token").asText("").isEmpty();
    } catch (IOException _) {
      return false;
    }
  }

  /** An identifier of a Fourier transform can have the same form, but hardly 5 capital letters. */
  private static boolean containsUserToken(String text) {
    return USER_TOKEN_FORMAT
        .matcher(text)
        .results()
        .anyMatch(match -> match.group().chars().filter(Character::isUpperCase).count() >= 5);
  }
}
