package dev.freezeframe.simulator;

import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.attempt.TaskExecution;
import java.util.function.Consumer;

/** The base of decorators that change one operation of a {@link TaskExecution}. */
class ForwardingExecution implements TaskExecution {
  private final TaskExecution delegate;

  ForwardingExecution(TaskExecution delegate) {
    this.delegate = delegate;
  }

  @Override
  public void prepareLaunch(Runnable onPrepared) {
    delegate.prepareLaunch(onPrepared);
  }

  @Override
  public void launchCommand(Runnable onLaunched) {
    delegate.launchCommand(onLaunched);
  }

  @Override
  public void stopProcesses(Runnable onStopped) {
    delegate.stopProcesses(onStopped);
  }

  @Override
  public void thawProcesses() {
    delegate.thawProcesses();
  }

  @Override
  public void killProcesses() {
    delegate.killProcesses();
  }

  @Override
  public void saveResult(Termination termination, Consumer<AttemptResult> onSaved) {
    delegate.saveResult(termination, onSaved);
  }

  @Override
  public void destroySandbox(Runnable onReaped) {
    delegate.destroySandbox(onReaped);
  }
}
