package dev.freezeframe.cli.run;

import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.Priority;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.bazel.BuildOptions;
import dev.freezeframe.cli.command.CommandException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that apply to the run of a Bazel invocation. */
final class BazelOptions {
  @Option(names = "--paused", description = "Start no action until the run is resumed.")
  boolean paused;

  @Option(
      names = "--break",
      paramLabel = "GLOB",
      description = "Pause the run before each matching action, such as '*/CppLink/*'. Repeatable.")
  List<String> breakpointGlobs = new ArrayList<>();

  @Option(
      names = "--on-failure",
      paramLabel = "POLICY",
      description = {
        "continue (the default): Bazel decides.",
        "hold: the same, and keep the failed action's sandbox.",
        "freeze: pause the run before Bazel hears of a failure."
      })
  OnFailure onFailure = OnFailure.CONTINUE;

  @Option(
      names = "--co-owner",
      paramLabel = "USER",
      description = "Let this user cancel and delete the run too. Repeatable.")
  List<String> coOwners = new ArrayList<>();

  @Option(
      names = "--priority",
      paramLabel = "low|normal|high",
      description = "Free slots go to the runs of the highest priority. Default: normal.")
  Priority priority = Priority.NORMAL;

  BuildOptions toBuildOptions(String runName) {
    if (onFailure == OnFailure.STOP) {
      throw CommandException.forInvalidInput(
          "--on-failure stop does not apply: Bazel stops at a failure unless it has --keep_going");
    }
    return new BuildOptions(
        runName,
        new SubmitOptions(
            paused, onFailure, null, /* noCache= */ false, List.copyOf(coOwners), priority),
        breakpointGlobs.stream().map(glob -> BreakpointRequest.of(glob, "before")).toList());
  }
}
