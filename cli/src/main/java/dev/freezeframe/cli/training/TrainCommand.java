package dev.freezeframe.cli.training;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.demo.CommandLineRunner;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.FreezeframeClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.terminal.Size;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code freezeframe train}, which {@code packaging/create-aot-caches.sh} runs beside the directory
 * of a new local cluster. A cache holds what one JVM has used, so the commands of one cache run in
 * this process.
 */
@Command(hidden = true, description = "Exercise the new local cluster in ./cluster.")
public final class TrainCommand extends CliCommand {
  private static final String CONFIG_FILE = "cluster/client.json";
  private static final Duration LEADER_TIMEOUT = Duration.ofMinutes(1);

  private static final String FOLLOWER_SCRIPT =
      """
      local start --directory cluster
      run chain.yaml --output-directory output
      """;

  private static final String START_SCRIPT =
      """
      validate workflow.yaml
      submit workflow.yaml --paused
      break r-2 source --at after --once
      resume r-2
      wait r-2 --for frozen --timeout 1m
      resume r-2 --json
      """;

  private static final String PAUSE_SCRIPT =
      """
      pause r-2 --timeout 30s --timing
      resume r-2
      """;

  private static final String INSPECTION_SCRIPT =
      """
      status r-2
      status r-2 --json
      list
      nodes
      nodes --json
      tasks r-2
      tasks r-2 --json
      history r-2
      inspect r-2 first
      inspect r-2 second --json
      inspect r-2 third
      channels r-2
      messages r-2 first second
      messages r-2 second third --json
      snapshot r-2
      logs r-2 source
      logs r-2 first
      artifacts r-2
      download r-2 --output-directory output
      restart r-2 first --command true
      restart r-2 second --command true
      restart r-2 third --command true
      resume r-2
      wait r-2 --timeout 1m
      delete r-2
      run short.yaml --output-directory output
      --help
      """;

  /** Continues with the large run that the training of the client cache has left paused. */
  private static final String QUERY_SCRIPT =
      """
      break r-4 t0 --at after
      resume r-4
      wait r-4 --for frozen --timeout 1m
      pause r-4 --timing
      pause r-4 --json
      status r-4
      list
      nodes
      nodes --json
      tasks r-4 --state frozen
      tasks r-4 --state frozen --json
      history r-4
      inspect r-4 t0
      inspect r-4 t0 --json
      logs r-4 t0
      cancel r-4
      delete r-4
      """;

  private static final String DEBUGGER_INPUT =
      """
      info tasks
      task first
      inspect
      info locals
      info channels
      """;

  private static final String EDITOR_REQUESTS =
      """
      {"seq":1,"type":"request","command":"initialize","arguments":{"adapterID":"freezeframe"}}
      {"seq":2,"type":"request","command":"attach","arguments":{"run":"r-2"}}
      {"seq":3,"type":"request","command":"configurationDone"}
      {"seq":4,"type":"request","command":"threads"}
      {"seq":5,"type":"request","command":"stackTrace","arguments":{"threadId":1}}
      {"seq":6,"type":"request","command":"scopes","arguments":{"frameId":1}}
      {"seq":7,"type":"request","command":"variables","arguments":{"variablesReference":1}}
      """;

  /** Enough for the JVM to compile the code that runs once per task. */
  private static final int LARGE_TASK_COUNT = 8_000;

  /** Each task takes two commits, which the followers' recordings need. */
  private static final int CHAIN_TASK_COUNT = 12;

  private static final int PAUSE_COUNT = 15;

  private static final long PAUSE_INTERVAL_MS = 40;

  private final CommandLineRunner runner;

  @Option(
      names = "--queries",
      description = "Run the commands of the query cache, after a run without this option.")
  boolean queries;

  public TrainCommand(CommandLineRunner runner) {
    this.runner = runner;
  }

  @Override
  protected ExitCode executeCommand(CommandContext context)
      throws IOException, InterruptedException {
    if (queries) {
      runScript(context, QUERY_SCRIPT);
      return ExitCode.SUCCESS;
    }
    for (String name : List.of("workflow.yaml", "short.yaml", "exchange.py")) {
      try (InputStream content = requireNonNull(TrainCommand.class.getResourceAsStream(name))) {
        Files.copy(content, Path.of(name));
      }
    }
    writeChainWorkflow(Path.of("chain.yaml"));
    runScript(context, FOLLOWER_SCRIPT);
    killLeaderIfReplicated();
    runScript(context, START_SCRIPT);
    for (int i = 0; i < PAUSE_COUNT; i++) {
      Thread.sleep(PAUSE_INTERVAL_MS);
      runScript(context, PAUSE_SCRIPT);
    }
    runScript(context, "pause r-2 --timeout 30s --json");
    runWithInput(context, "debug r-2", DEBUGGER_INPUT);
    runWithInput(
        context,
        "dap",
        EDITOR_REQUESTS
            .lines()
            .map(request -> "Content-Length: " + request.length() + "\r\n\r\n" + request)
            .collect(Collectors.joining()));
    runScript(context, INSPECTION_SCRIPT);
    writeLargeWorkflow(Path.of("large.yaml"));
    runScript(context, "submit large.yaml --paused");
    exerciseNinja(context);
    exerciseLineEditor();
    Files.createSymbolicLink(Path.of("leader"), Path.of("cluster", findLeader(listNodes()).id()));
    return ExitCode.SUCCESS;
  }

  /** The next leader's recording then covers both roles and a failover. */
  private static void killLeaderIfReplicated() throws IOException, InterruptedException {
    List<NodeInfo> nodes = listNodes();
    NodeInfo leader = findLeader(nodes);
    if (nodes.stream().filter(node -> node.role() == leader.role()).count() > 1) {
      ProcessHandle.of(requireNonNull(leader.pid())).ifPresent(ProcessHandle::destroyForcibly);
    }
  }

  private static List<NodeInfo> listNodes() throws IOException, InterruptedException {
    try (FreezeframeClient client =
        FreezeframeClient.connect(ClientConfig.load(Path.of(CONFIG_FILE)), LEADER_TIMEOUT)) {
      return client.listNodes().nodes();
    }
  }

  private static NodeInfo findLeader(List<NodeInfo> nodes) throws IOException {
    return nodes.stream()
        .filter(NodeInfo::leader)
        .findFirst()
        .orElseThrow(() -> new IOException("the cluster of " + CONFIG_FILE + " has no leader"));
  }

  private static void writeChainWorkflow(Path file) throws IOException {
    Files.writeString(
        file,
        IntStream.range(1, CHAIN_TASK_COUNT)
            .mapToObj(
                task ->
                    "  t%1$d: {run: 'touch o%1$d', inputs: [o%2$d], outputs: [o%1$d]}%n"
                        .formatted(task, task - 1))
            .collect(
                Collectors.joining("", "tasks:\n  t0: {run: 'touch o0', outputs: [o0]}\n", "")));
  }

  private static void writeLargeWorkflow(Path file) throws IOException {

    Files.writeString(
        file,
        IntStream.range(1, LARGE_TASK_COUNT)
            .mapToObj(
                task ->
                    "  t%1$d: {run: 'true', inputs: [exchange.py, o/%2$d], outputs: [o/%1$d], resources: {cpus: 1}}%n"
                        .formatted(task, task / 2))
            .collect(Collectors.joining("", "tasks:\n  t0: {run: 'true', outputs: [o/0]}\n", "")));
  }

  private void exerciseNinja(CommandContext context) throws IOException {
    Path project = Path.of("project");
    TrainingProject.writeManifest(project);
    TrainingProject.writeSources(project);
    try {
      String build = "ninja -C project/build";
      runScript(context, build);
      runScript(context, build);
      Path source = TrainingProject.getFirstSource(project);
      Files.writeString(source, "edited");
      runScript(context, build);
      Files.writeString(source, "fixed");
      runScript(
          context, "restart r-6 library --source " + project.relativize(source) + "=" + source);
      runScript(context, build + " --attach r-6");
      runScript(context, build);
    } catch (IOException _) {
      // This machine may not permit overlay mounts, and the rest of the training is still useful.
    }
  }

  /** This process has no terminal, so the prompt's line editor runs on a new pseudo-terminal. */
  private static void exerciseLineEditor() throws IOException {
    try (PipedOutputStream keys = new PipedOutputStream();
        Terminal terminal =
            TerminalBuilder.builder()
                .system(false)
                .streams(new PipedInputStream(keys), OutputStream.nullOutputStream())
                .type("xterm-256color")
                .size(Size.of(80, 24))
                .graphemeCluster(false)
                .build()) {
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .variable(LineReader.HISTORY_FILE, Path.of("history").toAbsolutePath())
              .build();
      reader.printAbove("status");
      keys.write("quit\n".getBytes(UTF_8));
      keys.flush();
      reader.readLine("(freezeframe) ");
    }
  }

  private void runWithInput(CommandContext context, String line, String standardInput)
      throws IOException {
    System.setIn(new ByteArrayInputStream(standardInput.getBytes(UTF_8)));
    runScript(context, line);
  }

  private void runScript(CommandContext context, String script) throws IOException {
    for (String line : script.lines().toList()) {
      int exitCode =
          runner.run(
              context.output().getStandardOutput(),
              context.output().getStandardError(),
              (line + " --config " + CONFIG_FILE).split(" "));
      if (exitCode != 0) {
        throw new IOException("'freezeframe %s' exited with code %d".formatted(line, exitCode));
      }
    }
  }
}
