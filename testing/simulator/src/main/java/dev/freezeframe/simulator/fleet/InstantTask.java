package dev.freezeframe.simulator.fleet;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.attempt.TaskExecution;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** A task without processes, files or channels. It only fetches its specification. */
final class InstantTask extends ChannelFreeEndpoint implements TaskExecution {
  private final AttemptId attempt;
  private final TaskExecution.Listener listener;
  private final FleetStorage storage;
  private final Pattern endlessCommand;
  private final boolean controlOnly;
  private volatile AttemptSpecification specification = AttemptSpecification.getDefaultInstance();
  private Optional<Thread> preparation = Optional.empty();

  InstantTask(
      AttemptId attempt,
      TaskExecution.Listener listener,
      FleetStorage storage,
      Pattern endlessCommand,
      boolean controlOnly) {
    this.attempt = attempt;
    this.listener = listener;
    this.storage = storage;
    this.endlessCommand = endlessCommand;
    this.controlOnly = controlOnly;
  }

  @Override
  public void prepareLaunch(Runnable onPrepared) {
    if (controlOnly) {
      onPrepared.run();
      return;
    }
    preparation =
        Optional.of(
            Thread.startVirtualThread(
                () -> {
                  try {
                    specification = storage.fetchSpecification(attempt);
                    onPrepared.run();
                  } catch (InterruptedException _) {
                    // The attempt has been destroyed.
                  }
                }));
  }

  @Override
  public void launchCommand(Runnable onLaunched) {
    onLaunched.run();
    listener.onCommandStarted();
    if (!controlOnly && !endlessCommand.matcher(specification.getCommand()).find()) {
      listener.onTerminated(Termination.newBuilder().setExitCode(0).build());
    }
  }

  @Override
  public void stopProcesses(Runnable onStopped) {
    onStopped.run();
  }

  @Override
  public void thawProcesses() {}

  @Override
  public void killProcesses() {
    listener.onTerminated(Termination.newBuilder().setCause(Termination.Cause.SIGNAL).build());
  }

  @Override
  public void saveResult(Termination termination, Consumer<AttemptResult> onSaved) {
    onSaved.accept(
        AttemptResult.newBuilder()
            .setTermination(termination)
            .setSaved(storage.createReceipt(attempt, specification.getOutputsList()))
            .build());
  }

  @Override
  public void destroySandbox(Runnable onReaped) {
    preparation.ifPresent(Thread::interrupt);
    onReaped.run();
  }
}
