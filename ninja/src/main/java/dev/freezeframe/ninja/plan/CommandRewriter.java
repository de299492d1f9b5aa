package dev.freezeframe.ninja.plan;

import dev.freezeframe.action.CompilerCommands;
import dev.freezeframe.action.ProjectDirectory;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.util.Optional;

/** Turns the command of an edge into that of its task, so that the cache can share its result. */
public final class CommandRewriter {
  private final Optional<String> fixedPath;
  private final Optional<ProjectDirectory> project;

  /** The user has configured ccache for the tasks. */
  private final boolean keepsLauncher;

  public CommandRewriter(BuildOptions options, BuildWorkspace workspace) {
    this.fixedPath = options.fixedPath();
    this.project = ProjectDirectory.findDirectory(workspace);
    this.keepsLauncher =
        options.environment().keySet().stream().anyMatch(name -> name.startsWith("CCACHE_"));
    if (fixedPath.isPresent() && project.isEmpty()) {
      throw new InvalidWorkflowException(
          "--fixed-path needs the source and build directories in one directory other than /, whose path has only letters, digits and _.+-");
    }
  }

  String rewriteCommand(String command) {
    String direct = keepsLauncher ? command : CompilerCommands.removeLauncher(command);
    return fixedPath
        .map(path -> CompilerCommands.addPrefixMaps(direct, project.orElseThrow(), path))
        .orElse(direct);
  }
}
