package dev.freezeframe.client.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.Json;
import java.io.IOException;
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

  /** Larger files are not examined. The largest credential, a join token, has about 1 KiB. */
  static final int MAX_FILE_BYTES = 64 << 10;

  private static final Pattern USER_TOKEN_FORMAT = Pattern.compile("\\bfft_[\\w-]{43}(?![\\w-])");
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

  static Optional<CredentialKind> classifyContent(byte[] buffer, int offset, int length) {
    if (length > MAX_FILE_BYTES) {
      return Optional.empty();
    }
    // A substring search is vectorized, so each slower test has one before it.
    String text = new String(buffer, offset, length, ISO_8859_1);
    if (text.contains("\"ca_certificate\"") && isClientConfiguration(buffer, offset, length)) {
      return Optional.of(CLIENT_CONFIGURATION);
    }
    if (text.contains("fft_") && containsUserToken(text)) {
      return Optional.of(USER_TOKEN);
    }
    if (text.contains("ffjoin1.") && JOIN_TOKEN_FORMAT.matcher(text).find()) {
      return Optional.of(JOIN_TOKEN);
    }
    return text.stripLeading().startsWith("-----BEGIN") && text.contains(PRIVATE_KEY_PREFIX)
        ? Optional.of(PRIVATE_KEY)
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
