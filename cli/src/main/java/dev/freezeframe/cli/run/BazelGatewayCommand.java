package dev.freezeframe.cli.run;

import dev.freezeframe.bazel.Gateway;
import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.output.Output;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code freezeframe bazel-gateway}. */
@Command(
    description = "Serve the Remote Execution API to clients that have a token of the cluster.",
    footer = "%nIt runs until it is terminated.")
public final class BazelGatewayCommand extends CliCommand {
  @Option(names = "--host", description = "The address to listen on. Default: 127.0.0.1.")
  String host = "127.0.0.1";

  @Option(names = "--port", description = "Default: 7402. With 0, any free one.")
  int port = 7402;

  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      description = "The certificate chain, in PEM. Required unless the host is loopback.")
  @Nullable Path certificateFile;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "Its PKCS #8 key, in PEM.")
  @Nullable Path keyFile;

  @Option(
      names = "--idle-timeout",
      paramLabel = "DURATION",
      description =
          "End the run of an invocation that has made no call for this long. Default: 1m.")
  Duration idleTimeout = Duration.ofMinutes(1);

  @Mixin BazelOptions options = new BazelOptions();

  @Override
  protected ExitCode executeCommand(CommandContext context)
      throws IOException, InterruptedException {
    if ((certificateFile == null) != (keyFile == null)) {
      throw CommandException.forInvalidInput("--tls-certificate and --tls-key go together");
    }
    Optional<Gateway.TlsFiles> tls =
        certificateFile == null || keyFile == null
            ? Optional.empty()
            : Optional.of(new Gateway.TlsFiles(certificateFile, keyFile));
    Output output = context.output();
    Gateway gateway;
    try {
      gateway =
          Gateway.startShared(
              new InetSocketAddress(host, port),
              tls,
              context.loadClientConfig(),
              options.toBuildOptions("bazel"),
              idleTimeout,
              output::printProgress);
    } catch (IllegalArgumentException e) {
      throw CommandException.forInvalidInput(
          "cannot listen on %s:%d: %s".formatted(host, port, e.getMessage()));
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopGateway(gateway, output)));
    String url =
        "%s://%s:%d"
            .formatted(
                tls.isPresent() ? "grpcs" : "grpc",
                host.contains(":") ? "[" + host + "]" : host,
                gateway.getPort());
    output.printResult(
        Map.of("url", url), () -> List.of("Serving the Remote Execution API at " + url));
    Thread.currentThread().join();
    return ExitCode.SUCCESS;
  }

  private static void stopGateway(Gateway gateway, Output output) {
    try {
      gateway.close();
    } catch (IOException e) {
      output.printProgress("Cannot delete the gateway's temporary files: " + e);
    }
  }
}
