package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.TaskOverride;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;

/**
 * The two rules of a remote build, whose client stores every result that it receives. A committed
 * result is final. A result that the debugger may have changed is committed only for an action that
 * accepts changes.
 */
final class RemoteActionRules {
  private RemoteActionRules() {}

  static void checkRestart(Run run, RestartCommand restart) {
    if (!run.getGraph().isRemoteBuild()) {
      return;
    }
    boolean changesTask =
        restart.hasSources()
            || restart.hasAddedInputs()
            || !restart.getOverride().equals(TaskOverride.getDefaultInstance());
    for (int task : RestartManager.listRestartedTasks(restart)) {
      TaskState.Phase phase = run.getTask(task).getPhase();
      if (phase == TaskState.Phase.SUCCEEDED || phase == TaskState.Phase.FAILED) {
        throw createRefusal(
            run,
            task,
            "Bazel has received its result. To stop the action before that, build with --break or --on-failure freeze");
      }
      if (changesTask && !acceptsChanges(run, task)) {
        throw createRefusal(
            run,
            task,
            "Bazel would keep the changed result for later builds. A change needs \"freezeframe bazel --debug\", and an action whose platform has no exec_properties");
      }
    }
  }

  static void checkRerun(Run run, int task) {
    if (run.getGraph().isRemoteBuild()) {
      throw createRefusal(run, task, "Bazel has received its result");
    }
  }

  /** Returns {@code result}, or one that makes the task execute again. Bazel keeps no failure. */
  static AttemptResult discardChangedSuccess(Run run, int task, AttemptResult result) {
    if (!run.getGraph().isRemoteBuild()
        || acceptsChanges(run, task)
        || !result.getTouchedByExec()
        || result.getTermination().getCause() != Termination.Cause.SUCCESS) {
      return result;
    }
    return result.toBuilder()
        .setTermination(
            Termination.newBuilder()
                .setCause(Termination.Cause.DISTURBED)
                .setMessage("exec may have changed the result, and the build lacks --debug"))
        .build();
  }

  private static boolean acceptsChanges(Run run, int task) {
    return run.getGraph().getTask(task).getRemoteAction().getAcceptsChanges();
  }

  private static RefusalException createRefusal(Run run, int task, String cause) {
    return new RefusalException(
        RefusalException.Code.INVALID_STATE,
        "cannot restart task \"%s\": %s".formatted(run.getGraph().getTaskName(task), cause));
  }
}
