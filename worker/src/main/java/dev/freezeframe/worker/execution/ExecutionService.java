package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.StoreSpace;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.worker.attempt.AttemptPorts;
import dev.freezeframe.worker.attempt.DebuggerStep;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import dev.freezeframe.worker.attempt.TaskExecution;
import dev.freezeframe.worker.channel.AttemptEndpoint;
import dev.freezeframe.worker.channel.PythonSdk;
import dev.freezeframe.worker.sandbox.ExposedDirectory;
import dev.freezeframe.worker.sandbox.Sandbox;
import dev.freezeframe.worker.sandbox.SandboxLauncher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Creates the files, processes and endpoints of a worker's attempts. */
public final class ExecutionService implements AttemptPorts.Factory {
  private record Entry(AttemptSteps steps, AttemptExecution execution) {}

  private final WorkerStorage storage;
  private final SandboxLauncher launcher;
  private final AttemptEndpoint.Factory endpoints;
  private final ExposedDirectory pythonDirectory;
  private final InputSpace inputSpace;
  private final FailedSandboxes failedSandboxes;
  private final Map<AttemptId, Entry> executions = new ConcurrentHashMap<>();
  private volatile boolean isLeaving;

  private ExecutionService(
      WorkerStorage storage,
      SandboxLauncher launcher,
      AttemptEndpoint.Factory endpoints,
      Path dataDirectory) {
    this.storage = storage;
    this.launcher = launcher;
    this.endpoints = endpoints;
    this.pythonDirectory = new ExposedDirectory("python", dataDirectory.resolve("python"));
    this.inputSpace = new InputSpace(storage.getStore().getSpace(), storage.getInputPool());
    StoreSpace space = storage.getStore().getSpace();
    this.failedSandboxes =
        new FailedSandboxes(
            () ->
                Math.min(
                    space.getFreeBytes() - space.getHeadroomBytes() / 2,
                    storage.getDiskMonitor().measureFreeBytes()
                        - DiskMonitor.NEARLY_FULL_DISK_BYTES));
  }

  /** Installs the Python SDK below {@code dataDirectory}. */
  public static ExecutionService start(
      WorkerStorage storage,
      SandboxLauncher launcher,
      AttemptEndpoint.Factory endpoints,
      Path dataDirectory)
      throws IOException {
    ExecutionService service = new ExecutionService(storage, launcher, endpoints, dataDirectory);
    PythonSdk.installPackage(service.pythonDirectory.hostDirectory());
    return service;
  }

  @Override
  public AttemptPorts createPorts(
      AttemptId attempt,
      TaskExecution.Listener executionListener,
      TaskEndpoint.Listener endpointListener) {
    AttemptEndpoint endpoint = endpoints.createEndpoint(attempt, endpointListener);
    AttemptSteps steps =
        new AttemptSteps(
            attempt,
            storage,
            launcher,
            endpoint,
            pythonDirectory,
            inputSpace.createShare(executionListener::isHeld),
            failedSandboxes,
            () -> isLeaving,
            executionListener);
    AttemptExecution execution =
        new AttemptExecution(
            steps,
            executionListener,
            () -> {
              executions.remove(attempt);
              endpoint.destroy();
            });
    executions.put(attempt, new Entry(steps, execution));
    return new AttemptPorts(execution, endpoint.getTaskEndpoint());
  }

  /**
   * Makes every further result that of a lost attempt. The SIGTERM that ends the worker may have
   * reached the tasks too, as in a shutdown, and then their exit codes and outputs mean nothing.
   */
  public void beginDeparture() {
    isLeaving = true;
  }

  /**
   * Marks the result of {@code attempt} as one that need not follow from its inputs, and returns
   * the action that records the end of the command.
   */
  public Runnable recordExec(AttemptId attempt) throws IOException {
    Entry entry = executions.get(attempt);
    if (entry != null) {
      return entry.execution().recordExec();
    }
    // The files of an attempt that has just succeeded can be those of the store.
    failedSandboxes
        .findFiles(attempt)
        .orElseThrow(() -> new IOException("the task's sandbox has just been deleted"))
        .recordExec();
    return () -> {};
  }

  /** Passes {@code step} to {@code attempt}, or revokes it if that has been destroyed. */
  public void requestDebugger(AttemptId attempt, DebuggerStep step) {
    Optional.ofNullable(executions.get(attempt))
        .ifPresentOrElse(entry -> entry.execution().requestDebugger(step), step::revoke);
  }

  /** Keeps the sandbox of {@code attempt}, should it fail or have failed, until the result runs. */
  public Runnable holdSandbox(AttemptId attempt) {
    return failedSandboxes.holdSandbox(attempt);
  }

  /** Counts the attempts that have not been destroyed. */
  public int getAttemptCount() {
    return executions.size();
  }

  /**
   * Returns the sandbox of an attempt that has been launched and not destroyed, even if it has
   * exited, or that of a failed one while it is kept.
   */
  public Optional<Sandbox> findSandbox(AttemptId attempt) {
    return Optional.ofNullable(executions.get(attempt))
        .flatMap(entry -> entry.execution().findSandbox())
        .or(() -> failedSandboxes.findSandbox(attempt));
  }
}
