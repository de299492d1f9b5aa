package dev.freezeframe.coordinator.http;

import dev.freezeframe.coordinator.blocking.ApiException;
import java.io.IOException;

/**
 * Serves one request on its own virtual thread.
 *
 * <p>An {@link ApiException}, {@code RefusalException} or {@code RpcException} becomes an error
 * reply. If the reply has begun, any exception aborts the connection, so that the client cannot
 * take a partial body for a complete one.
 */
@FunctionalInterface
public interface RouteHandler {
  void handleRequest(ApiExchange exchange) throws IOException, InterruptedException;
}
