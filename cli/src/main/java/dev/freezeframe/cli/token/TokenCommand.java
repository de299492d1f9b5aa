package dev.freezeframe.cli.token;

import static java.util.Objects.requireNonNullElse;

import dev.freezeframe.api.cluster.Quota;
import dev.freezeframe.api.cluster.TokenInfo;
import dev.freezeframe.api.cluster.TokenList;
import dev.freezeframe.api.cluster.Tokens;
import dev.freezeframe.api.cluster.UserRole;
import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.ClientCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.Table;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.TokenClient;
import dev.freezeframe.client.text.Units;
import dev.freezeframe.workflow.Quantities;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code freezeframe token}. */
@Command(
    description = "Create, list and revoke user tokens, and set quotas.",
    mixinStandardHelpOptions = true,
    subcommands = {
      TokenCommand.CreateToken.class,
      TokenCommand.ListTokens.class,
      TokenCommand.SetQuota.class,
      TokenCommand.RevokeToken.class,
      TokenCommand.ShowToken.class
    })
public final class TokenCommand {
  private static List<String> formatTokens(List<TokenInfo> tokens) {
    Table table = new Table("NAME", "ROLE", "STATE", "MAX SLOTS", "MAX STORAGE");
    for (TokenInfo token : tokens) {
      Quota quota = requireNonNullElse(token.quota(), new Quota(null, null));
      table.addRow(
          token.name(),
          token.role(),
          token.revoked() ? "revoked" : "active",
          quota.slots(),
          quota.storageBytes() == null ? null : Units.formatBytes(quota.storageBytes()));
    }
    return table.formatLines();
  }

  /** Prints the token after a failure too, if it may have replaced the last admin token. */
  @Command(name = "create", description = "Create a user's token. It cannot be shown again later.")
  static final class CreateToken extends CliCommand {
    @Parameters(
        paramLabel = "NAME",
        description = "The user name that statuses and histories show.")
    private String name = "";

    @Option(
        names = "--role",
        paramLabel = "viewer|engineer|admin",
        description = "Default: engineer, or with --replace the user's current role.")
    private @Nullable UserRole requestedRole;

    private UserRole role = UserRole.ENGINEER;

    @Option(names = "--replace", description = "Replace the user's current token.")
    private boolean replace;

    @Option(
        names = "--output",
        paramLabel = "FILE",
        description =
            "Write a client.json, and the CA certificate beside it, instead of printing the token.")
    private @Nullable Path outputFile;

    private record Result(
        String name, UserRole role, @Nullable String token, @Nullable String configFile) {}

    @Override
    protected ExitCode executeCommand(CommandContext context) throws IOException {
      String token = Tokens.generateToken();
      try (FreezeframeClient client = context.connectClient()) {
        role = selectRole(client);
        if (outputFile == null) {
          registerToken(client, token, context.output());
          printToken(context.output(), token);
        } else {
          TokenFiles files =
              new TokenFiles(outputFile, ClientConfig.load(context.configFile().orElseThrow()));
          files.checkReplaceable(name);
          registerToken(client, token, context.output());
          writeFiles(context.output(), token, files);
        }
      }
      return ExitCode.SUCCESS;
    }

    private UserRole selectRole(FreezeframeClient client) {
      if (requestedRole != null || !replace) {
        return requireNonNullElse(requestedRole, UserRole.ENGINEER);
      }
      return new TokenClient(client.getConnection())
          .listTokens().tokens().stream()
              .filter(existing -> existing.name().equals(name))
              .map(TokenInfo::role)
              .findFirst()
              .orElse(UserRole.ENGINEER);
    }

    private void registerToken(FreezeframeClient client, String token, Output output) {
      try {
        new TokenClient(client.getConnection()).registerToken(name, role, token, replace);
      } catch (ClientException e) {
        if (e.getKind() == ClientException.Kind.OUTCOME_UNKNOWN) {
          printToken(output, token);
        }
        throw e;
      }
    }

    private void writeFiles(Output output, String token, TokenFiles files) throws IOException {
      try {
        files.writeFiles(token);
      } catch (IOException e) {
        printToken(output, token);
        throw e;
      }
      output.printResult(
          new Result(name, role, null, files.configFile().toString()),
          () -> List.of("Wrote " + files.configFile() + " and " + files.getCertificateFile()));
    }

    private void printToken(Output output, String token) {
      output.printResult(new Result(name, role, token, null), () -> List.of(token));
    }
  }

  @Command(name = "list", description = "List the users and their roles.")
  static final class ListTokens extends ClientCommand {
    @Override
    protected ExitCode executeCommand(FreezeframeClient client, Output output) {
      TokenList tokens = new TokenClient(client.getConnection()).listTokens();
      output.printResult(tokens, () -> formatTokens(tokens.tokens()));
      return ExitCode.SUCCESS;
    }
  }

  @Command(name = "quota", description = "Replace a user's limits. An omitted one is removed.")
  static final class SetQuota extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The user name.")
    private String name = "";

    private @Nullable Long storageBytes;

    @Option(
        names = "--slots",
        paramLabel = "COUNT",
        description = "The CPU slots that the user's runs may use together.")
    private @Nullable Integer slotCount;

    @Option(
        names = "--storage",
        paramLabel = "SIZE",
        description = "Refuse submissions while the user's finished runs are larger, such as 2TiB.")
    void setStorage(String size) {
      storageBytes = Quantities.parseBytes(size);
    }

    @Override
    protected ExitCode executeCommand(FreezeframeClient client, Output output) {
      TokenInfo token =
          new TokenClient(client.getConnection())
              .setQuota(name, new Quota(slotCount, storageBytes));
      output.printResult(token, () -> formatTokens(List.of(token)));
      return ExitCode.SUCCESS;
    }
  }

  @Command(name = "revoke", description = "Revoke a user's token.")
  static final class RevokeToken extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The user name.")
    private String name = "";

    @Override
    protected ExitCode executeCommand(FreezeframeClient client, Output output) {
      TokenInfo token = new TokenClient(client.getConnection()).revokeToken(name);
      output.printResult(token, () -> formatTokens(List.of(token)));
      return ExitCode.SUCCESS;
    }
  }

  @Command(name = "show", description = "Show the user and role of the configured token.")
  static final class ShowToken extends ClientCommand {
    @Override
    protected ExitCode executeCommand(FreezeframeClient client, Output output) {
      TokenInfo token = new TokenClient(client.getConnection()).getOwnToken();
      output.printResult(token, () -> formatTokens(List.of(token)));
      return ExitCode.SUCCESS;
    }
  }
}
