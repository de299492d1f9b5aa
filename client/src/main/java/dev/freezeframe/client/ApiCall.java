package dev.freezeframe.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.MediaTypes;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One request, which {@link ClusterConnection} may send several times. The {@code with} methods
 * modify it.
 */
public final class ApiCall {
  /** Writes a request body, from its beginning each time that it is called. */
  @FunctionalInterface
  public interface BodyWriter {
    /**
     * An exception that {@code output} did not cause ends the call as an {@link
     * UncheckedIOException}.
     */
    void writeTo(OutputStream output) throws IOException;
  }

  record Body(String mediaType, OptionalLong lengthBytes, BodyWriter writer) {}

  /** The limit of the coordinators. */
  static final int MAX_TARGET_BYTES = 64 << 10;

  private final String method;
  private final String path;
  private final StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
  private Optional<Body> body = Optional.empty();
  private Duration serverWait = Duration.ZERO;
  private boolean idempotent = true;

  private ApiCall(String method, String template, String... pathParameters) {
    this.method = method;
    String expanded = template;
    for (String parameter : pathParameters) {
      expanded =
          expanded.substring(0, expanded.indexOf('{'))
              + encodeComponent(parameter)
              + expanded.substring(expanded.indexOf('}') + 1);
    }
    this.path = expanded;
  }

  /**
   * Creates a GET request. {@code pathParameters} replace the template's {@code {names}} in order.
   */
  public static ApiCall get(String template, String... pathParameters) {
    return new ApiCall("GET", template, pathParameters);
  }

  public static ApiCall post(String template, String... pathParameters) {
    return new ApiCall("POST", template, pathParameters);
  }

  public static ApiCall put(String template, String... pathParameters) {
    return new ApiCall("PUT", template, pathParameters);
  }

  public static ApiCall delete(String template, String... pathParameters) {
    return new ApiCall("DELETE", template, pathParameters);
  }

  /** Creates a request for a path and query that are already percent-encoded. */
  public static ApiCall forTarget(String method, String encodedTarget) {
    return new ApiCall(method, encodedTarget);
  }

  /** Adds a query parameter unless {@code value} is null. A name may be repeated. */
  public ApiCall withQuery(String name, @Nullable Object value) {
    if (value != null) {
      query.add(
          name
              + "="
              + encodeComponent(
                  value instanceof Enum<?> constant
                      ? Json.formatEnum(constant)
                      : value.toString()));
    }
    if (path.length() + query.length() > MAX_TARGET_BYTES) {
      throw new ClientException(
          ClientException.Kind.REFUSED,
          "with the parameter \"%s\", the URL of the request exceeds the limit of %d KiB"
              .formatted(name, MAX_TARGET_BYTES >> 10));
    }
    return this;
  }

  public ApiCall withJson(Object document) {
    return withBody(MediaTypes.JSON, Json.toBytes(document));
  }

  public ApiCall withBody(String mediaType, byte[] content) {
    body =
        Optional.of(
            new Body(mediaType, OptionalLong.of(content.length), output -> output.write(content)));
    return this;
  }

  /** Streams a body of unknown length, once the leader has accepted the request's headers. */
  public ApiCall withBody(String mediaType, BodyWriter writer) {
    body = Optional.of(new Body(mediaType, OptionalLong.empty(), writer));
    return this;
  }

  /** Says how long a healthy server may be silent, before the reply and within it. */
  public ApiCall withServerWait(Duration serverWait) {
    this.serverWait = serverWait;
    return this;
  }

  /** Prevents the request from being sent again after an attempt that got no reply. */
  public ApiCall withoutRetry() {
    idempotent = false;
    return this;
  }

  String getMethod() {
    return method;
  }

  String getTarget() {
    return path + query;
  }

  Optional<Body> getBody() {
    return body;
  }

  Duration getServerWait() {
    return serverWait;
  }

  /** Makes the request take effect once, however often and however late it arrives. */
  ApiCall withCommandId() {
    return withQuery("command_id", UUID.randomUUID());
  }

  boolean isIdempotent() {
    return idempotent;
  }

  boolean isReadOnly() {
    return method.equals("GET");
  }

  private static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
