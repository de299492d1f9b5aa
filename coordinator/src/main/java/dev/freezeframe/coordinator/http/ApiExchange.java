package dev.freezeframe.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.protocol.User;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Fields;

/** One request and its reply. The reply is complete when the handler returns. */
public final class ApiExchange {
  /** Leaves room for a restart with the longest permitted command. */
  private static final int MAX_JSON_BYTES = 8 << 20;

  private final Request request;
  private final Response response;
  private final Map<String, String> pathParameters;
  private final Optional<User> user;
  private final BooleanSupplier isRevoked;
  private final Fields queryParameters;

  ApiExchange(
      Request request,
      Response response,
      Map<String, String> pathParameters,
      Optional<User> user,
      BooleanSupplier isRevoked) {
    this.isRevoked = isRevoked;
    this.request = request;
    this.response = response;
    this.pathParameters = pathParameters;
    this.user = user;
    try {
      this.queryParameters = Request.extractQueryParameters(request, UTF_8);
    } catch (RuntimeException e) {
      throw ApiException.createInvalidRequest("the query is not percent-encoded UTF-8");
    }
  }

  /** Returns the owner of the request's token. A public route has none. */
  public User getUser() {
    return user.orElseThrow();
  }

  public String getPathParameter(String name) {
    return requireNonNull(pathParameters.get(name), name);
  }

  /** Returns a required query parameter. */
  public String getQueryParameter(String name) {
    return findQueryParameter(name)
        .orElseThrow(
            () ->
                ApiException.createInvalidRequest("query parameter \"" + name + "\" is required"));
  }

  public Optional<String> findQueryParameter(String name) {
    return Optional.ofNullable(queryParameters.getValue(name));
  }

  /** Returns every value of a repeated query parameter. */
  public List<String> getQueryParameters(String name) {
    return queryParameters.getValuesOrEmpty(name);
  }

  /** Returns an integer query parameter, which must be from {@code minimum} to {@code maximum}. */
  public OptionalLong findLongParameter(String name, long minimum, long maximum) {
    return findQueryParameter(name).stream()
        .mapToLong(text -> RequestValues.parseLong(name, text, minimum, maximum))
        .findFirst();
  }

  public <E extends Enum<E>> Optional<E> findEnumParameter(String name, Class<E> type) {
    return findQueryParameter(name).map(text -> RequestValues.parseEnum(name, text, type));
  }

  /** Returns a query parameter that is {@code true} or {@code false}, and false if it is absent. */
  public boolean getBooleanParameter(String name) {
    return RequestValues.parseBoolean(name, findQueryParameter(name).orElse("false"));
  }

  public Optional<String> findHeader(String name) {
    return Optional.ofNullable(request.getHeaders().get(name));
  }

  public OptionalLong findContentLength() {
    return request.getLength() < 0 ? OptionalLong.empty() : OptionalLong.of(request.getLength());
  }

  /**
   * Parses the body. Unknown fields are refused, and so is a null where the record has no
   * {@code @Nullable}.
   */
  public <T> T readJson(Class<T> type) throws IOException {
    return readJson(type, MAX_JSON_BYTES);
  }

  public <T> T readJson(Class<T> type, int maxBytes) throws IOException {
    return JsonRequests.parseBody(readBody(maxBytes), type);
  }

  /** Reads the whole body, and refuses the request if it is longer than {@code maxBytes}. */
  public byte[] readBody(int maxBytes) throws IOException {
    if (request.getLength() <= maxBytes) {
      InputStream input = getRequestStream();
      byte[] body = input.readNBytes(maxBytes);
      if (input.read() < 0) {
        return body;
      }
    }
    throw new ApiException(
        ErrorCode.REQUEST_TOO_LARGE,
        "the request body exceeds the limit of " + maxBytes + " bytes");
  }

  /** Reads a body of at most {@code maxBytes}, which must be the message {@code messageName}. */
  public <T> T readMessage(Parser<T> parser, String messageName, int maxBytes) throws IOException {
    try {
      return parser.parseFrom(readBody(maxBytes));
    } catch (InvalidProtocolBufferException e) {
      throw ApiException.createInvalidRequest(
          "the body is not a " + messageName + ": " + e.getMessage());
    }
  }

  /**
   * Returns the body, with no limit on its size. Call it once. It may be read while the reply is
   * written. Reads fail once the request's token has been revoked.
   */
  public InputStream getRequestStream() {
    return new FilterInputStream(Content.Source.asInputStream(request)) {
      @Override
      public int read() throws IOException {
        int value = in.read();
        checkToken();
        return value;
      }

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int byteCount = in.read(buffer, offset, length);
        checkToken();
        return byteCount;
      }
    };
  }

  public void setHeader(String name, String value) {
    response.getHeaders().put(name, value);
  }

  public void sendJson(Object document) throws IOException {
    sendBytes(MediaTypes.JSON, Json.toBytes(document));
  }

  public void sendBytes(String mediaType, byte[] content) throws IOException {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, mediaType);
    Content.Sink.write(response, true, ByteBuffer.wrap(content));
  }

  /**
   * Sends the headers of a 200 reply and returns its unbuffered body. Closing the stream does
   * nothing, so an exception that passes through a try-with-resources still aborts the reply.
   * Writes fail once the request's token has been revoked.
   */
  public OutputStream startResponse(String mediaType) throws IOException {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, mediaType);
    // Otherwise a client that sent "Connection: close" could not tell an abort from the end.
    if (!response.getHeaders().contains(HttpHeader.CONTENT_LENGTH)) {
      response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, "chunked");
    }
    Content.Sink.write(response, false, ByteBuffer.allocate(0));
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] buffer, int offset, int length) throws IOException {
        checkToken();
        Content.Sink.write(response, false, ByteBuffer.wrap(buffer, offset, length));
      }
    };
  }

  /** Ends the body of {@link #startResponse}, for a handler that goes on reading the request. */
  public void endResponse() throws IOException {
    Content.Sink.write(response, true, ByteBuffer.allocate(0));
  }

  private void checkToken() throws IOException {
    if (isRevoked.getAsBoolean()) {
      throw new IOException("the token of user " + getUser().getName() + " has been revoked");
    }
  }

  /** Lets the client stay silent indefinitely, as the user of a terminal may. */
  public void disableIdleTimeout() {
    request.getConnectionMetaData().getConnection().getEndPoint().setIdleTimeout(0);
  }
}
