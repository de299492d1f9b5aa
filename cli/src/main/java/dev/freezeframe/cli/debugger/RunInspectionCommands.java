package dev.freezeframe.cli.debugger;

import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.cli.command.TaskQueryOptions;
import dev.freezeframe.cli.output.Tables;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import dev.freezeframe.client.core.CoreSaver;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.client.storage.DownloadResult;
import dev.freezeframe.client.text.CommandText;
import dev.freezeframe.client.text.StatusText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The prompt's commands that read the run as a whole. */
final class RunInspectionCommands {
  private static final int PAGE_SIZE = 20;

  private final Debugger debugger;
  private final FreezeframeClient client;
  private final InspectionClient inspection;
  private final String run;

  RunInspectionCommands(Debugger debugger) {
    this.debugger = debugger;
    this.client = debugger.getClient();
    this.inspection = new InspectionClient(client.getConnection());
    this.run = debugger.getRun();
  }

  List<PromptCommand> listCommands() {
    return List.of(
        createQuery(
            "status, info program",
            "",
            "Show the state of the run.",
            _ -> StatusText.formatStatus(client.getStatus(run))),
        createQuery(
            "info tasks, info threads, tasks",
            "[GLOB] [--state S] [--waiting-on R] [--sort KEY] [--offset N] [--limit N]",
            "List tasks, the longest first.",
            this::formatTasks),
        createQuery(
            "info channels, channels",
            "[TASK]",
            "List channels with their message counts.",
            arguments ->
                Tables.formatChannels(
                    inspection.listChannels(run, arguments.findOnlyWord().orElse(null)))),
        createQuery(
            "messages",
            "SENDER RECEIVER [AFTER_SEQUENCE]",
            "List messages in flight.",
            this::formatMessages),
        createQuery(
            "info history, history",
            "",
            "List the epochs.",
            _ -> Tables.formatHistory(client.getHistory(run))),
        createQuery(
            "info artifacts, artifacts",
            "",
            "List the saved outputs.",
            _ -> Tables.formatArtifacts(client.listArtifacts(run))),
        PromptCommand.of(
            "generate-core-file, gcore",
            "FILE",
            "Save the cut for 'debug --core'.",
            this::saveCore),
        PromptCommand.of(
            "download", "DIRECTORY [PATH...]", "Download outputs.", this::downloadOutputs));
  }

  private PromptCommand createQuery(
      String names,
      String parameters,
      String description,
      Function<PromptArguments, List<String>> query) {
    return PromptCommand.of(
        names, parameters, description, arguments -> debugger.printLines(query.apply(arguments)));
  }

  private List<String> formatTasks(PromptArguments arguments) {
    TaskQueryOptions options = new TaskQueryOptions(TaskQuery.Sort.ELAPSED, PAGE_SIZE);
    Optional<String> glob = arguments.parseOptions(options);
    return Tables.formatTasks(client.listTasks(run, options.toQuery(glob.orElse(null))));
  }

  private List<String> formatMessages(PromptArguments arguments) {
    List<String> words = arguments.requireWords(2, 3);
    long afterSequence = words.size() == 3 ? arguments.parseNumber(words.get(2)) : 0;
    return Tables.formatMessages(
        inspection.listMessages(run, words.get(0), words.get(1), afterSequence, PAGE_SIZE, null));
  }

  private void saveCore(PromptArguments arguments) throws IOException, InterruptedException {
    Path file = Path.of(arguments.requireWords(1, 1).getFirst());
    debugger.printLines(new CoreSaver(client, run).saveCore(file).formatLines());
  }

  private void downloadOutputs(PromptArguments arguments) throws IOException {
    List<String> words = arguments.requireWords(1, Integer.MAX_VALUE);
    Path outputDirectory = Path.of(words.getFirst());
    DownloadResult download =
        new DownloadClient(client.getConnection())
            .downloadOutputs(run, words.subList(1, words.size()), outputDirectory);
    CommandText.formatDownload(download, outputDirectory).forEach(debugger::printLine);
  }
}
