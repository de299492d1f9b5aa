package dev.freezeframe.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.freezeframe.api.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The contents of {@code client.json}. */
public record ClientConfig(List<URI> endpoints, String token, Path caCertificate) {
  private record Document(
      @Nullable List<@Nullable String> endpoints,
      @Nullable String token,
      @Nullable String caCertificate) {}

  public ClientConfig {
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("\"endpoints\" is empty");
    }
    if (token.isEmpty()
        || !token.chars().allMatch(character -> character > ' ' && character <= '~')) {
      throw new IllegalArgumentException("\"token\" must be printable ASCII without spaces");
    }
    endpoints = endpoints.stream().map(ClientConfig::toEndpoint).distinct().toList();
  }

  /** Reads {@code file}. A relative certificate path is resolved against the file's directory. */
  public static ClientConfig load(Path file) throws IOException {
    try {
      Document document = Json.read(Files.readAllBytes(file), Document.class);
      if (document == null
          || document.endpoints() == null
          || document.token() == null
          || document.caCertificate() == null) {
        throw new IllegalArgumentException(
            "\"endpoints\", \"token\" and \"ca_certificate\" are required");
      }
      return new ClientConfig(
          document.endpoints().stream().map(String::valueOf).map(URI::create).toList(),
          document.token().strip(),
          file.toAbsolutePath().resolveSibling(document.caCertificate()));
    } catch (JsonProcessingException e) {
      // The parser's message quotes the input, which may be the token.
      int lineNumber = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
      throw new IOException(
          file
              + ":"
              + lineNumber
              + ": expected a JSON object with \"endpoints\" (an array), \"token\" and \"ca_certificate\"");
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /** Returns the text of a {@code client.json}, which contains the token. */
  public String toJson() {
    return Json.toText(
            new Document(
                endpoints.stream().<@Nullable String>map(URI::toString).toList(),
                token,
                caCertificate.toString()))
        + "\n";
  }

  public ClientConfig withEndpoints(List<URI> endpoints) {
    return new ClientConfig(endpoints, token, caCertificate);
  }

  /** Reduces {@code url} to its scheme, host and port. */
  static URI toEndpoint(URI url) {
    if (!"https".equalsIgnoreCase(url.getScheme()) || url.getHost() == null) {
      throw new IllegalArgumentException(
          "endpoint \"" + url + "\" is not of the form https://HOST:PORT");
    }
    return URI.create("https://" + url.getHost() + ":" + (url.getPort() < 0 ? 443 : url.getPort()));
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "ClientConfig" + endpoints;
  }
}
