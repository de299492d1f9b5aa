package dev.freezeframe.cli.command;

import picocli.CommandLine.Parameters;

/** A client command whose first parameters are a run and one of its tasks. */
public abstract class TaskScopedCommand extends RunScopedCommand {
  @Parameters(index = "1", paramLabel = "TASK", description = "A task ID.")
  protected String task = "";
}
