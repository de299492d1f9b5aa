package dev.freezeframe.worker.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.transport.Timeouts;
import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ParentThread;
import dev.freezeframe.worker.linux.SpawnActions;
import dev.freezeframe.worker.linux.SpawnOperation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The start of a sandbox's processes, and the start pipe, on which the command then waits. */
final class SandboxSetup implements AutoCloseable {
  /** A setup suspends its thread, so a hung one must not share that thread with others. */
  private static final Executor SETUP_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("sandbox-setup").daemon().factory());

  /**
   * Setups run at normal priority and take the lock of the JVM's address space, so a burst of them
   * delays a freeze. See journal/freeze-under-load.md.
   */
  private static final Semaphore SETUP_PERMITS =
      new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 2), /* fair= */ true);

  /** A setup that takes longer releases its permit, so that a hung one blocks no other. */
  private static final Duration PERMIT_TIMEOUT = Duration.ofMillis(250);

  /**
   * The started processes, which the caller must reap before it closes {@code parent}.
   *
   * @param init PID 1 of the sandbox, if the setup created namespaces
   * @param main the process that becomes the command's shell
   */
  record Result(Optional<ChildProcess> init, ChildProcess main, ParentThread parent) {
    /** Lists {@code main} first, because {@code init} cannot exit before that is reaped. */
    List<ChildProcess> listProcesses() {
      return Stream.concat(Stream.of(main), init.stream()).toList();
    }

    void killAndReap() throws IOException {
      parent.killAndReap();
    }
  }

  /** The actions of the process that prepares the namespaces, and of the two that it starts. */
  record Actions(
      SpawnActions.Source setup, Optional<SpawnActions.Source> init, SpawnActions.Source main) {}

  private final SpawnOperation operation;
  private final Descriptor.Pipe startPipe;
  private final Duration timeout;
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private final AtomicBoolean permitReleased = new AtomicBoolean();

  /**
   * Starts the setup in the background, and takes ownership of its first two parameters. {@code
   * failureListener} may block, and runs before a failure is reported.
   */
  SandboxSetup(
      SpawnOperation operation,
      Descriptor.Pipe startPipe,
      Actions actions,
      Optional<Path> cgroupProcessList,
      Duration timeout,
      Consumer<Exception> failureListener) {
    this.operation = operation;
    this.startPipe = startPipe;
    this.timeout = timeout;
    SETUP_THREADS.execute(() -> completeSetup(actions, cgroupProcessList, failureListener));
  }

  /** Runs {@code listener}, on any thread, once {@link #waitForResult} no longer blocks. */
  void addCompletionListener(Runnable listener) {
    var _ = result.whenComplete((_, _) -> listener.run());
  }

  /** Waits for the setup. If this throws, the command never runs and there is nothing to reap. */
  Result waitForResult() throws IOException {
    try {
      return result.join();
    } catch (CompletionException e) {
      String reason =
          switch (e.getCause()) {
            case TimeoutException _ ->
                SandboxExit.SetupFailed.TIMEOUT_MESSAGE + " " + timeout.toSeconds() + " s";
            case IOException cause -> cause.getMessage();
            case null, default -> e.getMessage();
          };
      throw new IOException(reason, e);
    }
  }

  /** Makes an unfinished setup end early, with a failure or with killed processes. */
  void abortSetup() {
    operation.abortSpawn();
  }

  /** Lets the command start. */
  void startCommand() throws IOException {
    startPipe.writeEnd().writeFully(new byte[] {'\n'});
    close();
  }

  private void completeSetup(
      Actions actions, Optional<Path> cgroupProcessList, Consumer<Exception> failureListener) {
    SETUP_PERMITS.acquireUninterruptibly();
    startTimeouts();
    try {
      Result started = startProcesses(actions, cgroupProcessList);
      if (!result.complete(started)) {
        started.killAndReap();
      }
    } catch (IOException | RuntimeException e) {
      failureListener.accept(e);
      result.completeExceptionally(e);
    }
  }

  private void startTimeouts() {
    Timeouts.Timeout permitTimeout = Timeouts.schedule(PERMIT_TIMEOUT, this::releasePermit);
    Timeouts.Timeout setupTimeout =
        Timeouts.schedule(
            timeout,
            () -> {
              if (result.completeExceptionally(new TimeoutException())) {
                abortSetup();
              }
            });
    addCompletionListener(
        () -> {
          releasePermit();
          permitTimeout.cancel();
          setupTimeout.cancel();
        });
  }

  private void releasePermit() {
    if (!permitReleased.getAndSet(true)) {
      SETUP_PERMITS.release();
    }
  }

  private Result startProcesses(Actions actions, Optional<Path> cgroupProcessList)
      throws IOException {
    ParentThread parent;
    try (operation) {
      operation.waitForDescriptorCopies();
      parent =
          ParentThread.startPrograms(
              operation,
              actions.setup(),
              Stream.concat(actions.init().stream(), Stream.of(actions.main())).toList());
    }
    List<ChildProcess> processes = parent.getProcesses();
    var started =
        new Result(actions.init().map(_ -> processes.getFirst()), processes.getLast(), parent);
    if (cgroupProcessList.isPresent()) {
      try (var file = Descriptor.openFile(cgroupProcessList.get(), Descriptor.Access.WRITE)) {
        file.writeFully(Integer.toString(started.main().getPid()).getBytes(UTF_8));
      } catch (IOException e) {
        started.killAndReap();
        throw new IOException("cannot write " + cgroupProcessList.get() + ": " + e.getMessage(), e);
      }
    }
    return started;
  }

  @Override
  public void close() {
    startPipe.close();
  }
}
