package dev.freezeframe.client.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What an upload may not include by accident. A credential of a cluster is recognized by its
 * content, whatever its name.
 */
enum CredentialKind {
  CLIENT_CONFIGURATION("a client configuration with a token"),
  USER_TOKEN("a file with a user token"),
  JOIN_TOKEN("a file with a join token"),
  PRIVATE_KEY("a private key of a cluster or node"),
  CLUSTER_DIRECTORY("the directory of a cluster"),
  NODE_DIRECTORY("the directory of a node"),
  FOREIGN_KEY("a private key"),
  FOREIGN_SECRET("a likely secret"),
  ARCHIVED_SECRET("an archive with a likely secret");

  /** Programs read passwords and tokens from these files. */
  private static final Set<String> SECRET_FILE_NAMES =
      Set.of(".env", ".git-credentials", ".netrc", ".pgpass", ".pypirc");

  static final Set<String> SECRET_DIRECTORY_NAMES = Set.of(".aws", ".gnupg", ".ssh");

  /** A PEM block at the start of a line or, as in the key of a service account, a JSON string. */
  private static final Pattern FOREIGN_KEY_FORMAT =
      Pattern.compile(
          "(^|\"private_key\": *\")-----BEGIN [A-Z ]*PRIVATE KEY( BLOCK)?-----", Pattern.MULTILINE);

  /** A password or token in the configuration of Git or npm. */
  private static final Pattern CONFIGURED_TOKEN_FORMAT =
      Pattern.compile(
          "^\\s*(url = https?://[^/:@\\s]+:[^/@\\s]+@|extraheader = AUTHORIZATION:|//\\S+:_authToken=\\w)",
          Pattern.MULTILINE);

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

  /** Returns whether this gives access to a cluster, so that no user can choose to upload it. */
  boolean isClusterCredential() {
    return this != FOREIGN_KEY && this != FOREIGN_SECRET && this != ARCHIVED_SECRET;
  }

  static Optional<CredentialKind> classifyFileName(Path file) {
    return classifyFileName(String.valueOf(file.getFileName()));
  }

  static Optional<CredentialKind> classifyFileName(String name) {
    return SECRET_FILE_NAMES.contains(name) || name.startsWith(".env.")
        ? Optional.of(FOREIGN_SECRET)
        : Optional.empty();
  }

  static Optional<CredentialKind> classifyFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      InputStream input = Channels.newInputStream(channel);
      Optional<CredentialKind> kind = classifyStream(input);
      if (kind.isPresent()) {
        return kind;
      }
      channel.position(0);
      return classifyArchive(input);
    }
  }

  static Optional<CredentialKind> classifyContent(byte[] buffer, int offset, int length) {
    return classifyText(buffer, offset, length)
        .or(() -> classifyArchive(new ByteArrayInputStream(buffer, offset, length)));
  }

  /** Reads {@code input} to its end or its first token, and does not look into an archive. */
  static Optional<CredentialKind> classifyStream(InputStream input) throws IOException {
    byte[] chunk = input.readNBytes(CHUNK_BYTES);
    if (chunk.length < CHUNK_BYTES) {
      return classifyText(chunk, 0, chunk.length);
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

  private static Optional<CredentialKind> classifyArchive(InputStream input) {
    return ArchivedSecrets.containsSecret(input) ? Optional.of(ARCHIVED_SECRET) : Optional.empty();
  }

  private static Optional<CredentialKind> classifyText(byte[] buffer, int offset, int length) {
    // A substring search is vectorized, so each slower test has one before it.
    String text = new String(buffer, offset, length, ISO_8859_1);
    if (length <= MAX_DOCUMENT_BYTES
        && text.contains("\"ca_certificate\"")
        && isClientConfiguration(buffer, offset, length)) {
      return Optional.of(CLIENT_CONFIGURATION);
    }
    return text.stripLeading().startsWith("-----BEGIN") && text.contains(PRIVATE_KEY_PREFIX)
        ? Optional.of(PRIVATE_KEY)
        : findToken(text).or(() -> findForeignSecret(text));
  }

  private static Optional<CredentialKind> findForeignSecret(String text) {
    if (text.length() > MAX_DOCUMENT_BYTES) {
      return Optional.empty();
    }
    if (text.contains("PRIVATE KEY") && FOREIGN_KEY_FORMAT.matcher(text).find()) {
      return Optional.of(FOREIGN_KEY);
    }
    return (text.startsWith("[core]") || text.contains(":_authToken="))
            && CONFIGURED_TOKEN_FORMAT.matcher(text).find()
        ? Optional.of(FOREIGN_SECRET)
        : Optional.empty();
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
      return SECRET_DIRECTORY_NAMES.contains(String.valueOf(directory.getFileName()))
          ? Optional.of(FOREIGN_SECRET)
          : Optional.empty();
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
