package dev.freezeframe.coordinator.http;

import static dev.freezeframe.coordinator.http.ApiCluster.ADMIN_TOKEN;
import static dev.freezeframe.coordinator.http.ApiCluster.startRun;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.cluster.UserRole;
import dev.freezeframe.client.TokenClient;
import dev.freezeframe.coordinator.http.routes.DebugRoutes;
import dev.freezeframe.protocol.User;
import dev.freezeframe.transport.tls.PemFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks statuses, headers and JSON names through the JDK's HTTP client instead of our own. */
class WireFormatTest {
  private static final String GZIP = "application/gzip";

  @AutoClose private static final ApiCluster cluster = new ApiCluster();
  @AutoClose private static HttpClient http;

  private String run;

  @BeforeAll
  static void connectToCluster() throws Exception {
    http = createHttpClient(cluster);
  }

  private static HttpClient createHttpClient(ApiCluster cluster) throws Exception {
    KeyStore trusted = KeyStore.getInstance("PKCS12");
    trusted.load(null, null);
    trusted.setCertificateEntry(
        "ca", PemFiles.readCertificate(cluster.createConfig(ADMIN_TOKEN).caCertificate()));
    SslContextFactory.Client tls = new SslContextFactory.Client();
    tls.setTrustStore(trusted);
    tls.start();
    return HttpClient.newBuilder().sslContext(tls.getSslContext()).build();
  }

  @BeforeEach
  void submitRun() {
    cluster.electLeader(0);
    run = startRun(cluster.connect(ADMIN_TOKEN), "a");
  }

  @Test
  void laggingFollowerNeitherRefusesNorAcceptsATokenFromItsOwnState() throws Exception {
    try (ApiCluster lagging = new ApiCluster()) {
      TokenClient tokens = new TokenClient(lagging.connect(ADMIN_TOKEN).getConnection());
      String revoked = tokens.createToken("former", UserRole.VIEWER, false);
      lagging.stopApplying(1);
      tokens.revokeToken("former");
      String created = tokens.createToken("new", UserRole.VIEWER, false);
      HttpClient client = createHttpClient(lagging);
      URI follower = lagging.getProxy(1).getUri();

      assertThat(fetchStatusCode(client, follower.resolve("/v1/runs"), created)).isEqualTo(307);
      assertThat(fetchStatusCode(client, follower.resolve("/metrics"), created)).isEqualTo(200);
      assertThat(fetchStatusCode(client, follower.resolve("/metrics"), revoked)).isEqualTo(401);
      assertThat(fetchStatusCode(client, follower.resolve("/v1/leadership"), revoked))
          .isEqualTo(401);
      lagging.electLeader(ApiCluster.NO_LEADER);
      assertThat(fetchStatusCode(client, follower.resolve("/v1/runs"), created)).isEqualTo(503);
      assertThat(fetchStatusCode(client, follower.resolve("/metrics"), created)).isEqualTo(503);
      assertThat(fetchStatusCode(client, follower.resolve("/metrics"), revoked)).isEqualTo(503);
    }
  }

  @Test
  void followerServesADelegatedRouteOnlyIfTheLeaderAcceptsTheToken() throws Exception {
    RouteGroup routes =
        router ->
            router.addRoute(
                "GET",
                "/delegated",
                User.Role.ENGINEER,
                Route.Consistency.DELEGATED,
                exchange -> exchange.sendJson(true));
    try (ApiCluster lagging = new ApiCluster(routes)) {
      TokenClient tokens = new TokenClient(lagging.connect(ADMIN_TOKEN).getConnection());
      String viewer = tokens.createToken("viewer", UserRole.VIEWER, false);
      String revoked = tokens.createToken("former", UserRole.ENGINEER, false);
      lagging.stopApplying(1);
      tokens.revokeToken("former");
      HttpClient client = createHttpClient(lagging);
      URI route = lagging.getProxy(1).getUri().resolve("/delegated");

      assertThat(fetchStatusCode(client, route, ADMIN_TOKEN)).isEqualTo(200);
      assertThat(fetchStatusCode(client, route, revoked)).isEqualTo(401);
      assertThat(fetchStatusCode(client, route, viewer)).isEqualTo(403);
      lagging.electLeader(ApiCluster.NO_LEADER);
      assertThat(fetchStatusCode(client, route, ADMIN_TOKEN)).isEqualTo(503);
    }
  }

  @Test
  void deposedLeaderStartsNoCommandForATokenThatWasRevokedSince() throws Exception {
    try (ApiCluster split =
        new ApiCluster(new DebugRoutes(/* coordinator= */ null, /* rpcClient= */ null))) {
      String token =
          new TokenClient(split.connect(ADMIN_TOKEN).getConnection())
              .createToken("former", UserRole.ENGINEER, false);
      String splitRun = startRun(split.connect(ADMIN_TOKEN), "a");
      split.isolateLeaderAndElect(1);
      new TokenClient(split.connect(ADMIN_TOKEN).getConnection()).revokeToken("former");
      HttpRequest request =
          HttpRequest.newBuilder(
                  split.getProxy(0).getUri().resolve("/v1/runs/" + splitRun + "/exec?task=a"))
              .header("Authorization", "Bearer " + token)
              .POST(HttpRequest.BodyPublishers.noBody())
              .build();

      assertThat(createHttpClient(split).send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("no_leader");
    }
  }

  private static int fetchStatusCode(HttpClient client, URI uri, String token) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + token).build();
    return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  private static HttpResponse<String> sendRequest(
      int replica, String method, String path, String token, String body) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(cluster.getProxy(replica).getUri().resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static JsonNode parseReply(HttpResponse<String> reply, int expectedStatus)
      throws IOException {
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(expectedStatus);
    assertThat(reply.headers().firstValue("Content-Type")).contains("application/json");
    return Json.getMapper().readTree(reply.body());
  }

  @Test
  void statusHasThePublishedNames() throws Exception {
    JsonNode status =
        parseReply(
            sendRequest(
                0,
                "POST",
                "/v1/runs/" + run + "/pause",
                ADMIN_TOKEN,
                "{\"expected_epoch\": 1, \"command_id\": \"c\", \"timeout_ms\": 60000}"),
            200);

    assertThat(status.fieldNames())
        .toIterable()
        .contains(
            "run",
            "name",
            "epoch",
            "missing_tasks",
            "breakpoint_hits",
            "paused_by",
            "failures",
            "overrides",
            "command_epoch");
    assertThat(status.path("state").asText()).isEqualTo("frozen");
    assertThat(status.at("/task_counts/frozen").asInt()).isEqualTo(1);
  }

  @Test
  void staleEpochIs409WithTheCurrentEpoch() throws Exception {
    JsonNode error =
        parseReply(
            sendRequest(
                0, "POST", "/v1/runs/" + run + "/resume", ADMIN_TOKEN, "{\"expected_epoch\": 0}"),
            409);

    assertThat(error.path("error").asText()).isEqualTo("stale_epoch");
    assertThat(error.path("epoch").asInt()).isEqualTo(1);
  }

  @Test
  void followerRedirectsToTheLeaderOrAnswers503() throws Exception {
    String path = "/v1/runs/" + run + "/tasks?glob=a%26b";
    HttpResponse<String> redirect = sendRequest(1, "GET", path, ADMIN_TOKEN, "");
    assertThat(redirect.statusCode()).isEqualTo(307);
    assertThat(redirect.headers().firstValue("Location"))
        .contains(cluster.getProxy(0).getUri() + path);
    assertThat(
            parseReply(sendRequest(1, "GET", "/readyz", ADMIN_TOKEN, ""), 200)
                .path("leader")
                .asText())
        .isEqualTo("false");

    cluster.electLeader(ApiCluster.NO_LEADER);

    assertThat(parseReply(sendRequest(1, "GET", path, ADMIN_TOKEN, ""), 503).path("error").asText())
        .isEqualTo("no_leader");
    assertThat(sendRequest(1, "GET", "/readyz", ADMIN_TOKEN, "").statusCode()).isEqualTo(503);
  }

  @Test
  void onlyLivenessNeedsNoToken() throws Exception {
    assertThat(sendRequest(1, "GET", "/healthz", null, "").body()).isEqualTo("ok\n");
    for (int replica = 0; replica < 2; replica++) {
      for (String path : List.of("/v1/runs", "/v1/leadership", "/metrics", "/readyz")) {
        assertThat(sendRequest(replica, "GET", path, null, "").statusCode()).isEqualTo(401);
        assertThat(
                sendRequest(replica, "GET", path, ADMIN_TOKEN.toUpperCase(Locale.ROOT), "")
                    .statusCode())
            .isEqualTo(401);
      }
    }
  }

  @Test
  void onlyTheLeaderExportsClusterMetrics() throws Exception {
    assertThat(sendRequest(0, "GET", "/metrics", ADMIN_TOKEN, "").body())
        .contains(
            "freezeframe_workers{state=\"ready\"} 1",
            "freezeframe_queued_slots{labels=\"\",waits_for=\"free_capacity\"}",
            "freezeframe_tasks{state=\"running\"}",
            "route=\"/v1/runs\"",
            "jvm_memory_used_bytes");
    assertThat(sendRequest(1, "GET", "/metrics", ADMIN_TOKEN, "").body())
        .contains("freezeframe_leader")
        .doesNotContain("freezeframe_workers");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      POST | /pause             | {"expected_epoc": 1}            | 400 | unknown field "expected_epoc"
      POST | /pause             | {"expected_epoch": 1.5}         | 400 | "expected_epoch" must be an integer
      POST | /pause             | {"expected_epoch": ""}          | 400 | "expected_epoch" must be an integer
      POST | /pause             | {"expected_epoch": " "}         | 400 | "expected_epoch" must be an integer
      POST | /restart           | {"task": "a", "dry_run": ""}    | 400 | "dry_run" must be true or false
      POST | /pause             | {"timeout_ms": -1}              | 400 | "timeout_ms" must be from 0
      POST | /pause             | {"reason": "a", "reason": "b"}  | 400 | Duplicate field
      POST | /pause             | {                               | 400 | not valid JSON
      POST | /pause             | []                              | 400 | must be one JSON object
      POST | /pause             | null                            | 400 | missing or null
      POST | /restart           | {"task": "a", "env": {"A": null}} | 400 | element of field "env"
      POST | /breakpoints       | {}                              | 400 | "glob" is missing
      GET  | /tasks?state=done  | ''                              | 400 | one of pending, running
      GET  | /tasks?limit=many  | ''                              | 400 | must be an integer
      GET  | /tasks?glob=%FF    | ''                              | 400 | UTF-8
      GET  | /a%2Fb             | ''                              | 400 | URI
      GET  | /pause             | ''                              | 405 | accepts POST
      GET  | /unknown           | ''                              | 404 | no route
      """)
  void invalidRequestNamesItsCause(
      String method, String path, String body, int expectedStatus, String expectedMessage)
      throws Exception {
    JsonNode error =
        parseReply(
            sendRequest(0, method, "/v1/runs/" + run + path, ADMIN_TOKEN, body), expectedStatus);

    assertThat(error.path("message").asText()).contains(expectedMessage);
  }

  @Test
  void planIsAcceptedWithAndWithoutCompression() throws Exception {
    byte[] plan = ApiCluster.createPlan(ApiCluster.createTask("a")).toByteArray();

    assertThat(postPlan("application/x-protobuf", plan).statusCode()).isEqualTo(200);
    assertThat(postPlan(GZIP, compressBytes(plan)).statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 400, more than the 1 bytes",
    "2000, 400, Corrupt GZIP trailer",
    "-1, 413, states 4294967295 bytes"
  })
  void wrongUncompressedSizeIsRefused(int statedBytes, int expectedStatus, String expectedMessage)
      throws Exception {
    byte[] body = compressBytes(new byte[1000]);
    ByteBuffer.wrap(body)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(body.length - Integer.BYTES, statedBytes);

    assertThat(parseReply(postPlan(GZIP, body), expectedStatus).path("message").asText())
        .contains(expectedMessage);
  }

  private static HttpResponse<String> postPlan(String mediaType, byte[] body) throws Exception {
    return http.send(
        HttpRequest.newBuilder(cluster.getProxy(0).getUri().resolve("/v1/runs"))
            .header("Authorization", "Bearer " + ADMIN_TOKEN)
            .header("Content-Type", mediaType)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static byte[] compressBytes(byte[] content) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(compressed)) {
      output.write(content);
    }
    return compressed.toByteArray();
  }

  @Test
  void commandIdOfADifferentBreakpointIsRefused() throws Exception {
    String path = "/v1/runs/" + run + "/breakpoints";
    List<Integer> statusCodes = new ArrayList<>();
    for (String location : List.of("after", "after", "failure")) {
      String body =
          Json.toText(Map.of("glob", "a", "at", location, "once", false, "command_id", "1"));
      statusCodes.add(sendRequest(0, "POST", path, ADMIN_TOKEN, body).statusCode());
    }
    for (int id : List.of(1, 1, 2)) {
      statusCodes.add(
          sendRequest(0, "DELETE", path + "/" + id + "?command_id=1", ADMIN_TOKEN, "")
              .statusCode());
    }

    assertThat(statusCodes).containsExactly(200, 200, 409, 200, 200, 409);
  }
}
