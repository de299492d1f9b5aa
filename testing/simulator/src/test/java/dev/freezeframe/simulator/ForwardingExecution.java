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
  public void prepare(Runnable onPrepared) {
    delegate.prepare(onPrepared);
  }

  @Override
  public void launch(Runnable onLaunched) {
    delegate.launch(onLaunched);
  }

  @Override
  public void stop(Runnable onStopped) {
    delegate.stop(onStopped);
  }

  @Override
  public void thaw() {
    delegate.thaw();
  }

  @Override
  public void kill() {
    delegate.kill();
  }

  @Override
  public void save(Termination termination, Consumer<AttemptResult> onSaved) {
    delegate.save(termination, onSaved);
  }

  @Override
  public void destroy(Runnable onReaped) {
    delegate.destroy(onReaped);
  }
}
