package dev.freezeframe.cli.debugger;

import dev.freezeframe.cli.cluster.ClusterAccess;
import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.client.ClientPreloader;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.dap.DapServer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import picocli.CommandLine.Command;

/** {@code freezeframe dap}. */
@Command(description = "Serve the Debug Adapter Protocol on standard input and output.")
public final class DapCommand extends CliCommand {
  private final List<ClusterAccess> openClusters = new CopyOnWriteArrayList<>();

  @Override
  protected ExitCode executeCommand(CommandContext context)
      throws IOException, InterruptedException {
    ClientPreloader.startPreloading();
    try {
      DapServer.serveEditor(
          System.in,
          context.output().getStandardOutput(),
          (configFile, mayStartCluster) ->
              connectClient(
                  new CommandContext(context.output(), configFile.or(context::configFile)),
                  mayStartCluster));
      return ExitCode.SUCCESS;
    } finally {
      openClusters.forEach(ClusterAccess::close);
    }
  }

  private FreezeframeClient connectClient(CommandContext context, boolean mayStartCluster)
      throws IOException, InterruptedException {
    ClusterAccess cluster =
        mayStartCluster ? ClusterAccess.connectOrStart(context) : ClusterAccess.connect(context);
    openClusters.add(cluster);
    return cluster.getClient();
  }
}
