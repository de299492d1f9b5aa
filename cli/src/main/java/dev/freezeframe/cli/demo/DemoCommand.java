package dev.freezeframe.cli.demo;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.cli.cluster.TemporaryCluster;
import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.StandardStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code freezeframe demo}. */
@Command(description = "Watch a whole debug cycle on a bundled C project.")
public final class DemoCommand extends CliCommand {
  /** The ID of the first run on a new cluster. */
  private static final String RUN = "r-1";

  private static final String LINK_TASK = "link/app";
  static final String WAIT_TIMEOUT = "2m";

  @Option(
      names = "--delay",
      paramLabel = "DURATION",
      description = "The pause between steps. Default: 1.5s on a terminal, otherwise 0.")
  Duration stepDelay = StandardStream.OUTPUT.isTerminal() ? Duration.ofMillis(1500) : Duration.ZERO;

  private final CommandLineRunner runner;

  record Result(String run, RunState state, String programOutput, String report) {}

  public DemoCommand(CommandLineRunner runner) {
    this.runner = runner;
  }

  @Override
  protected ExitCode executeCommand(CommandContext context)
      throws IOException, InterruptedException {
    DemoProject.checkRequiredPrograms();
    Output output = context.output();
    PrintStream stream = output.isJson() ? output.getStandardError() : output.getStandardOutput();
    Transcript transcript = new Transcript(runner, stream, stepDelay);
    Result result;
    try (TemporaryCluster cluster = TemporaryCluster.create()) {
      Path directory = cluster.getDirectory();
      startCluster(transcript, cluster);
      runToBreakpoint(transcript, DemoProject.extractTo(directory.resolve("waveplot")));
      inspectCut(transcript);
      fixAndResume(transcript);
      result = runBinary(transcript, directory.resolve("output"));
      CrashDemo.showCrash(transcript);
      transcript.beginStep("Clean up", "The demo stops every node and deletes its directory.");
      transcript.runCommand("local", "stop", "--directory", directory.toString());
    }
    output.printResult(
        result,
        () ->
            List.of(
                "",
                "Both builds succeeded, and only what was broken ran twice. To try it yourself:",
                "  freezeframe debug examples/waveplot/workflow.yaml"));
    return ExitCode.SUCCESS;
  }

  private static void startCluster(Transcript transcript, TemporaryCluster cluster)
      throws IOException, InterruptedException {
    transcript.beginStep(
        "Start a cluster", "Each coordinator and each worker is a process of its own.");
    String directory = cluster.getDirectory().toString();
    cluster.startWith(
        () ->
            transcript.runCommand("local", "start", "--directory", directory, "--sandbox", "auto"));
    transcript.exportConfig(cluster.getClientConfigFile());
  }

  private static void runToBreakpoint(Transcript transcript, Path workflowFile)
      throws InterruptedException {
    transcript.beginStep(
        "Submit a C build and set a breakpoint",
        "If any link fails, the whole run freezes at that moment.");
    transcript.runCommand("submit", workflowFile.toString(), "--paused");
    transcript.runCommand("break", RUN, "link/*", "--at", "failure");
    transcript.runCommand("resume", RUN);

    transcript.beginStep(
        "The link fails and every task freezes",
        "The run is reported frozen only after each live task has confirmed its stop.");
    transcript.runCommand("wait", RUN, "--for", "frozen", "--timeout", WAIT_TIMEOUT);
    transcript.runCommand("tasks", RUN);
  }

  private static void inspectCut(Transcript transcript) throws InterruptedException {
    transcript.beginStep(
        "Inspect the frozen tasks",
        """
        The link is held with its sandbox intact: LIBS is empty, so the math library is missing.
        The monitor is a live process that was stopped in mid-execution.
        """);
    transcript.runCommand("inspect", RUN, LINK_TASK);
    transcript.runCommand("inspect", RUN, "monitor");

    transcript.beginStep(
        "Read the messages in flight",
        "The unit test has sent four results that the report has not received yet.");
    transcript.runCommand("channels", RUN);
    transcript.runCommand("messages", RUN, "test/canvas", "report");
  }

  private static void fixAndResume(Transcript transcript) throws InterruptedException {
    transcript.beginStep(
        "Restart the link with a fix", "The compiled objects and the messages in flight are kept.");
    transcript.runCommand("restart", RUN, LINK_TASK, "--env", "LIBS=-lm");

    transcript.beginStep(
        "Resume", "The monitor continues where it stopped, and the build finishes.");
    transcript.runCommand("resume", RUN);
    transcript.runCommand("wait", RUN, "--timeout", WAIT_TIMEOUT);
    transcript.runCommand("history", RUN);
  }

  private static Result runBinary(Transcript transcript, Path outputDirectory)
      throws IOException, InterruptedException {
    transcript.beginStep("Run the binary", "The report has each test result exactly once.");
    transcript.runCommand("download", RUN, "--output-directory", outputDirectory.toString());
    String report = transcript.runProgram("cat", outputDirectory.resolve("report.txt").toString());
    String plot = transcript.runProgram(outputDirectory.resolve("bin/waveplot").toString());
    return new Result(RUN, RunState.SUCCEEDED, plot, report);
  }
}
