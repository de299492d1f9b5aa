package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TestCluster;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A {@code freezeframe bazel-gateway} process with TLS, and a channel to it. */
final class TestGateway implements AutoCloseable {
  private final Process process;
  private final ManagedChannel channel;

  TestGateway(TestCluster cluster, Object... options) throws IOException {
    Path node = cluster.getDirectory().resolve("coordinator-1");
    List<Object> arguments = new ArrayList<>(List.of("bazel-gateway", "--port", 0));
    arguments.addAll(List.of("--tls-certificate", node.resolve("node.pem")));
    arguments.addAll(List.of("--tls-key", node.resolve("node-key.pem")));
    arguments.addAll(List.of(options));
    Path log = cluster.createDirectory("gateway").resolve("stderr");
    process =
        cluster
            .getCli()
            .createProcessBuilder(arguments.toArray())
            .redirectError(log.toFile())
            .start();
    String line = process.inputReader().readLine();
    assertThat(line).as(Files.readString(log)).contains("grpcs://127.0.0.1:");
    channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1",
                Integer.parseInt(line.substring(line.lastIndexOf(':') + 1)),
                TlsChannelCredentials.newBuilder()
                    .trustManager(node.resolve("ca.pem").toFile())
                    .build())
            .proxyDetector(_ -> null)
            .build();
  }

  RemoteExecutionClient createClient(String token) {
    return new RemoteExecutionClient(channel, token);
  }

  @Override
  public void close() {
    channel.shutdownNow();
    process.destroy();
    process.onExit().orTimeout(Polling.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }
}
