package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.http.openapi.OpenApiDocument;
import dev.freezeframe.protocol.User;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the web page's files and the OpenAPI document from the class path. */
final class StaticRoutes implements RouteGroup {
  private static final String WEB_DIRECTORY = "/dev/freezeframe/web/";
  private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.(html|css|js|svg)");

  /** Permits the page's own files only, and makes the browser refuse to parse strings as markup. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; object-src 'none'; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

  @Override
  public void registerRoutes(Router router) {
    router.addLocalRoute("GET", "/ui/{file}", User.Role.VIEWER, StaticRoutes::sendWebFile);
    router.addLocalRoute(
        "GET",
        "/v1/openapi.json",
        User.Role.VIEWER,
        exchange -> exchange.sendJson(OpenApiDocument.buildDocument(router.getRoutes())));
  }

  private static void sendWebFile(ApiExchange exchange) throws IOException {
    String file =
        exchange.getPathParameter("file").isEmpty()
            ? "index.html"
            : exchange.getPathParameter("file");
    Matcher name = FILE_NAME.matcher(file);
    if (!name.matches()) {
      throw createNotFound(file);
    }
    String mediaType =
        switch (name.group(1)) {
          case "html" -> "text/html; charset=utf-8";
          case "css" -> "text/css; charset=utf-8";
          case "js" -> "text/javascript; charset=utf-8";
          default -> "image/svg+xml";
        };
    exchange.setHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    exchange.sendBytes(mediaType, readResource(WEB_DIRECTORY, file));
  }

  private static byte[] readResource(String directory, String file) throws IOException {
    try (InputStream input = StaticRoutes.class.getResourceAsStream(directory + file)) {
      if (input == null) {
        throw createNotFound(file);
      }
      return input.readAllBytes();
    }
  }

  private static ApiException createNotFound(String file) {
    return new ApiException(ErrorCode.NOT_FOUND, "there is no file \"" + file + "\"");
  }
}
