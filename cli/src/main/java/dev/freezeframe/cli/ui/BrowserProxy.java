package dev.freezeframe.cli.ui;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.freezeframe.api.ApiError;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.ClusterConnection;
import dev.freezeframe.client.DebugClient;
import dev.freezeframe.client.ResponseStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.MessageDigest;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Forwards a local browser's requests through the client library. The browser thus needs neither
 * the cluster's certificate authority nor the token, and follows a failover like any other client.
 *
 * <p>Every path starts with a random secret. A cookie would not do, because browsers send it to
 * every port of the host.
 */
final class BrowserProxy implements AutoCloseable {
  private static final int MAX_REQUEST_BYTES = 8 << 20;

  /** The page's own needs, so that its URL cannot be used to create a token that outlives it. */
  private static final Pattern PERMITTED_REQUEST =
      Pattern.compile(
          "GET /(ui/([\\w-]+\\.\\w+)?|v1/user|v1/runs(/[\\w-]+){0,2})"
              + "|POST /v1/runs/[\\w-]+/(pause|resume|restart|step|breakpoints)"
              + "|DELETE /v1/runs/[\\w-]+/breakpoints/\\d+");

  /** Replaces the page while no leader serves its files. */
  private static final String OUTAGE_PAGE =
      """
      <!doctype html><title>Freezeframe</title>
      <p>The cluster does not answer. This page loads as soon as it does.</p>
      <script>setTimeout(() => location.reload(), 1000)</script>
      """;

  private final ClusterConnection connection;
  private final HttpServer server;
  private final String secretPrefix = "/" + UUID.randomUUID();

  /** Listens on loopback, on a free port if {@code port} is 0. */
  BrowserProxy(ClusterConnection connection, int port) throws IOException {
    // The JDK's server writes headers and body separately, which Nagle's algorithm delays by 40 ms.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    this.connection = connection;
    this.server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port),
            0,
            "/",
            this::handleExchange);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  URI getPageUri() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + secretPrefix + "/ui/");
  }

  @Override
  public void close() {
    server.stop(0);
  }

  /** An exception closes the connection instead of the exchange, so a partial reply fails. */
  private void handleExchange(HttpExchange exchange) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Cache-Control", "no-store");
    headers.set("Referrer-Policy", "no-referrer");
    headers.set("X-Content-Type-Options", "nosniff");
    try {
      forwardCall(createCall(exchange), exchange);
    } catch (ClientException e) {
      sendError(e.getError(), exchange);
    }
    exchange.close();
  }

  private ApiCall createCall(HttpExchange exchange) throws IOException {
    String fullPath = exchange.getRequestURI().getRawPath();
    String prefix = fullPath.substring(0, Math.min(fullPath.length(), secretPrefix.length()));
    if (!MessageDigest.isEqual(prefix.getBytes(UTF_8), secretPrefix.getBytes(UTF_8))) {
      throw createRefusal(ErrorCode.UNAUTHENTICATED, "open the URL that `freezeframe ui` printed");
    }
    String method = exchange.getRequestMethod();
    String path = fullPath.substring(prefix.length());
    if (!PERMITTED_REQUEST.matcher(method + " " + path).matches()) {
      throw createRefusal(
          ErrorCode.FORBIDDEN, "the web page may not request " + method + " " + path);
    }
    byte[] body = exchange.getRequestBody().readNBytes(MAX_REQUEST_BYTES + 1);
    if (body.length > MAX_REQUEST_BYTES) {
      throw createRefusal(
          ErrorCode.REQUEST_TOO_LARGE,
          "the request body exceeds the limit of " + MAX_REQUEST_BYTES + " bytes");
    }
    String query = exchange.getRequestURI().getRawQuery();
    ApiCall call = ApiCall.forTarget(method, query == null ? path : path + "?" + query);
    if (path.endsWith("/backtrace")) {
      call.withServerWait(DebugClient.BACKTRACE_TIMEOUT);
    }
    return body.length == 0 ? call : call.withBody(MediaTypes.JSON, body);
  }

  private void forwardCall(ApiCall call, HttpExchange exchange) throws IOException {
    try (ResponseStream reply = connection.openLeaderStream(call)) {
      for (String name : List.of("Content-Type", "Content-Security-Policy")) {
        reply.findHeader(name).ifPresent(value -> exchange.getResponseHeaders().set(name, value));
      }
      exchange.sendResponseHeaders(200, 0);
      OutputStream output = exchange.getResponseBody();
      byte[] buffer = new byte[64 << 10];
      for (int length = reply.read(buffer); length >= 0; length = reply.read(buffer)) {
        output.write(buffer, 0, length);
        output.flush();
      }
    }
  }

  private static void sendError(ApiError error, HttpExchange exchange) throws IOException {
    ErrorCode code =
        Stream.of(ErrorCode.values())
            .filter(error::hasCode)
            .findFirst()
            .orElse(ErrorCode.NO_LEADER);
    boolean pageUnavailable =
        code.getHttpStatus() == HttpURLConnection.HTTP_UNAVAILABLE
            && exchange.getRequestURI().getRawPath().endsWith("/ui/");
    byte[] body = pageUnavailable ? OUTAGE_PAGE.getBytes(UTF_8) : Json.toBytes(error);
    exchange
        .getResponseHeaders()
        .set("Content-Type", pageUnavailable ? "text/html" : MediaTypes.JSON);
    exchange.sendResponseHeaders(code.getHttpStatus(), body.length);
    exchange.getResponseBody().write(body);
  }

  private static ClientException createRefusal(ErrorCode code, String message) {
    return new ClientException(ClientException.Kind.REFUSED, ApiError.of(code, message));
  }
}
