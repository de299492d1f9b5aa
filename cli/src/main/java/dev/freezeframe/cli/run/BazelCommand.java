package dev.freezeframe.cli.run;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.bazel.BazelLauncher;
import dev.freezeframe.bazel.BuildOptions;
import dev.freezeframe.bazel.Gateway;
import dev.freezeframe.cli.cluster.ClusterAccess;
import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.FreezeframeClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code freezeframe bazel}. */
@Command(
    description = "Run Bazel with its actions on the cluster, and exit with its exit code.",
    footer = "%nWith no cluster configured, a local one is started and stopped.")
public final class BazelCommand extends CliCommand {
  private static final int MAX_JOB_COUNT = 2000;

  @Parameters(
      paramLabel = "ARGUMENT",
      arity = "1..*",
      description =
          "Bazel's startup options, command and arguments. They follow all other options.")
  List<String> arguments = new ArrayList<>();

  @Option(
      names = "--debug",
      description =
          "Let restart and exec change the results of actions. No later build uses this one's outputs.")
  boolean isDebugSession;

  @Option(names = "--bazel", paramLabel = "PROGRAM", description = "Default: bazel.")
  String program = "bazel";

  @Mixin BazelOptions options = new BazelOptions();

  /** Everything from the first word that is not an option of this command belongs to Bazel. */
  @Spec
  void configureParser(CommandSpec specification) {
    specification.parser().stopAtPositional(true).unmatchedOptionsArePositionalParams(true);
  }

  @Override
  protected ExitCode executeCommand(CommandContext context)
      throws IOException, InterruptedException {
    BazelLauncher launcher = new BazelLauncher(program, arguments);
    if (!launcher.isBuild()) {
      return new ExitCode(launcher.runLocally());
    }
    if (launcher.ignoresRcFiles()) {
      throw CommandException.forInvalidInput(
          "with --ignore_all_rc_files Bazel would not use the cluster; pass --nohome_rc, --noworkspace_rc and --nosystem_rc instead");
    }
    BuildOptions buildOptions = options.toBuildOptions(launcher.formatRunName());
    try (ClusterAccess cluster = ClusterAccess.connectOrStart(context)) {
      // This fails sooner than the gateway's client if the cluster is unreachable.
      int jobCount = computeJobCount(cluster);
      try (FreezeframeClient client =
          FreezeframeClient.connect(
              ClientConfig.load(cluster.getConfigFile()), Gateway.FAILOVER_TIMEOUT)) {
        return new ExitCode(
            launcher.runRemotely(
                client,
                new BazelLauncher.ClusterProperties(jobCount, cluster.isTemporary()),
                buildOptions,
                isDebugSession,
                context.output()::printProgress));
      }
    }
  }

  /** Further actions transfer their files while the others execute. */
  private static int computeJobCount(ClusterAccess cluster) {
    // Each worker of a temporary cluster has a slot for every processor of this machine.
    long slotCount =
        cluster.isTemporary()
            ? Runtime.getRuntime().availableProcessors()
            : cluster.getClient().listNodes().nodes().stream()
                .filter(node -> node.state() == NodeInfo.State.READY)
                .mapToLong(node -> Objects.requireNonNullElse(node.slots(), 0))
                .sum();
    return Math.clamp(slotCount + slotCount / 2, 2, MAX_JOB_COUNT);
  }
}
