package dev.freezeframe.cli.node;

import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.transport.join.JoinToken;
import dev.freezeframe.transport.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code join-token} command. */
@Command(description = "Issue a join token to replace one that is lost or has leaked.")
public final class JoinTokenCommand extends CliCommand {
  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory of any coordinator.")
  Path root = Path.of("");

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "Where to write the token.")
  Path outputFile = Path.of("");

  @Override
  protected ExitCode executeCommand(CommandContext context) throws IOException {
    JoinToken token = JoinToken.issueToken(CertificateAuthority.load(new NodeDirectory(root)));
    token.save(outputFile);
    context
        .output()
        .printResult(
            Map.of("join_token_id", token.getId()),
            () ->
                List.of(
                    "Set this in node.properties of each replica, and restart them one at a time:",
                    NodeProperties.JOIN_TOKEN_ID + "=" + token.getId()));
    return ExitCode.SUCCESS;
  }
}
