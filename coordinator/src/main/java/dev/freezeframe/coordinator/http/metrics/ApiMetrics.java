package dev.freezeframe.coordinator.http.metrics;

import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RequestListener;
import dev.freezeframe.coordinator.http.Route;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.protocol.User;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;

/** Times requests, and serves that with the cluster's and the process's metrics. */
public final class ApiMetrics implements RequestListener, RouteGroup {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Histogram requestDurations =
      Histogram.builder()
          .name("freezeframe_http_request_duration_seconds")
          .help(
              "From a request's headers to the end of its reply. A pause lasts until the run is frozen or its timeout passes.")
          .labelNames("method", "route", "status")
          .classicOnly()
          .classicUpperBounds(0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.5, 1, 3, 10, 60)
          .withoutExemplars()
          .register(registry);

  public ApiMetrics(CoordinatorService service) {
    registry.register(new ClusterCollector(service));
    // The thread metrics are left out, because collecting them stops every thread.
    JvmGarbageCollectorMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
  }

  @Override
  public void onRequestCompleted(Route route, int httpStatus, Duration duration) {
    requestDurations
        .labelValues(route.method(), route.template(), Integer.toString(httpStatus))
        .observe(duration.toNanos() / 1e9);
  }

  @Override
  public void registerRoutes(Router router) {
    router.addLocalRoute(
        "GET", "/metrics", User.Role.VIEWER, exchange -> sendMetrics(exchange, registry.scrape()));
  }

  static void sendMetrics(ApiExchange exchange, MetricSnapshots metrics) throws IOException {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, metrics);
    exchange.sendBytes(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }
}
