package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.fixture.ClusterNode;
import dev.freezeframe.fixture.ListeningPorts;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every port that a node of the cluster listens on requires a token or a node certificate. */
class AuthenticationIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster("--workers", 2);

  private ClientConfig config;
  private SSLContext anonymousContext;

  @BeforeEach
  void trustTheClusterAuthority() throws Exception {
    config = ClientConfig.load(cluster.getClientConfigFile());
    KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null);
    try (InputStream pem = Files.newInputStream(config.caCertificate())) {
      trustStore.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(trustStore);
    anonymousContext = SSLContext.getInstance("TLS");
    anonymousContext.init(null, factory.getTrustManagers(), null);
  }

  @Test
  void everyReplicaRefusesRequestsWithoutAValidToken() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("only", "true");
    TestRun run = workflow.submit("--paused");

    try (HttpClient client = HttpClient.newBuilder().sslContext(anonymousContext).build()) {
      for (URI endpoint : config.endpoints()) {
        for (HttpRequest.Builder request : createRequests(endpoint, run.id())) {
          expectUnauthorized(client, request);
          expectUnauthorized(
              client, request.header("Authorization", "Bearer " + config.token() + "x"));
        }
      }
    }

    assertThat(run.waitUntilFrozen().path("state").asText()).isEqualTo("frozen");
  }

  @Test
  void cliExitsWithCode6ForAnUnknownToken(@TempDir Path directory) throws IOException {
    ClientConfig unknownUser =
        new ClientConfig(config.endpoints(), "unknown", config.caCertificate());
    Path configFile = Files.writeString(directory.resolve("client.json"), unknownUser.toJson());

    assertThat(cluster.runCommand("list", "--config", configFile).exitCode()).isEqualTo(6);
  }

  @Test
  void filesOfANewUserWorkInAnotherDirectoryUntilRevoked() throws IOException {
    Path outputDirectory = cluster.createDirectory("issued");
    cluster
        .getCli()
        .run("token", "create", "alice", "--output", outputDirectory.resolve("alice.json"))
        .expectSuccess();
    Path userDirectory = Files.move(outputDirectory, outputDirectory.resolveSibling("alice"));
    Path configFile = userDirectory.resolve("alice.json");

    assertThat(ClientConfig.load(configFile).caCertificate())
        .isEqualTo(userDirectory.resolve("alice-ca.pem"));
    cluster.runCommand("list", "--config", configFile).expectSuccess();
    cluster.getCli().run("token", "revoke", "alice").expectSuccess();
    cluster.runCommand("list", "--config", configFile).expectExitCode(6);
  }

  @Test
  void tokenFileReplacesOnlyTheConfigurationOfItsOwnUser() throws IOException {
    Path directory = cluster.createDirectory("issued");
    Path configFile = directory.resolve("bob.json");
    cluster.getCli().run("token", "create", "bob", "--output", configFile).expectSuccess();
    String firstConfig = Files.readString(configFile);
    Path notes = Files.writeString(directory.resolve("notes"), "text");
    Path certificate = Files.writeString(directory.resolve("carol-ca.pem"), "text");

    for (Path file : List.of(configFile, notes, directory.resolve("carol.json"))) {
      cluster.getCli().run("token", "create", "carol", "--output", file).expectExitCode(2);
    }

    assertThat(configFile).hasContent(firstConfig);
    assertThat(List.of(notes, certificate)).allSatisfy(file -> assertThat(file).hasContent("text"));
    assertThat(cluster.getCli().run("token", "list").stdout()).doesNotContain("carol");
    cluster
        .getCli()
        .run("token", "create", "bob", "--replace", "--output", configFile)
        .expectSuccess();
    assertThat(Files.readString(configFile)).isNotEqualTo(firstConfig);
  }

  /** A connection between nodes names its traffic class in one byte before the TLS handshake. */
  @ParameterizedTest
  @ValueSource(chars = {'R', 'C', 'D'})
  void everyOtherListenerRequiresAClientCertificate(char trafficClass) throws IOException {
    List<Integer> httpsPorts = config.endpoints().stream().map(URI::getPort).toList();
    for (ClusterNode node : cluster.listNodes()) {
      assertThat(ListeningPorts.listPorts(node.pid()))
          .as(node.id())
          .filteredOn(port -> !httpsPorts.contains(port))
          .isNotEmpty()
          .allSatisfy(port -> expectCertificateRequired(port, trafficClass));
    }
  }

  @Test
  void secretsArePrivateAndReachNeitherTasksNorLogs() throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("only", "env > environment").outputs("environment");
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();

    assertThat(run.readArtifact("environment"))
        .doesNotContain(config.token(), "FREEZEFRAME_CONFIG");
    assertThat(listFiles(".*\\.log"))
        .isNotEmpty()
        .allSatisfy(log -> assertThat(log).content().doesNotContain(config.token(), "PRIVATE KEY"));
    assertThat(listFiles(".*(key\\.pem|client\\.json)"))
        .hasSizeGreaterThan(cluster.listNodes().size())
        .map(file -> PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .containsOnly("rw-------");
  }

  private static List<HttpRequest.Builder> createRequests(URI endpoint, String run) {
    List<HttpRequest.Builder> requests = new ArrayList<>();
    URI runUri = endpoint.resolve("/v1/runs/" + run + "/");
    for (String path :
        List.of("/v1/nodes", "/v1/runs", "tasks", "events", "snapshot", "artifacts")) {
      requests.add(HttpRequest.newBuilder(runUri.resolve(path)));
    }
    for (String path : List.of("resume", "cancel")) {
      requests.add(
          HttpRequest.newBuilder(runUri.resolve(path))
              .POST(HttpRequest.BodyPublishers.ofString("{}")));
    }
    return requests;
  }

  private static void expectUnauthorized(HttpClient client, HttpRequest.Builder request)
      throws Exception {
    HttpResponse<Void> response =
        client.send(request.build(), HttpResponse.BodyHandlers.discarding());
    assertThat(response.statusCode()).as("%s", response).isEqualTo(401);
  }

  /** In TLS 1.3 the client learns of the refusal only after its half of the handshake. */
  private void expectCertificateRequired(int port, char trafficClass) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        Socket tlsSocket =
            anonymousContext.getSocketFactory().createSocket(socket, "localhost", port, true)) {
      socket.setSoTimeout((int) Polling.TIMEOUT.toMillis());
      socket.getOutputStream().write(trafficClass);
      assertThatThrownBy(() -> tlsSocket.getInputStream().readNBytes(1))
          .hasMessageFindingMatch("certificate_required|Broken pipe|Connection reset");
    }
  }

  private static List<Path> listFiles(String pattern) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.getDirectory(), 2)) {
      return files.filter(file -> file.toString().matches(pattern)).toList();
    }
  }
}
