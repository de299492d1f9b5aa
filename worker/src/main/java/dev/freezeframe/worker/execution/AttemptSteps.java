package dev.freezeframe.worker.execution;

import dev.freezeframe.action.LocalTools;
import dev.freezeframe.action.ReadPathIds;
import dev.freezeframe.artifact.transfer.BlobUnavailableException;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.OverlaySpecification;
import dev.freezeframe.protocol.PathIds;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.worker.attempt.TaskExecution;
import dev.freezeframe.worker.cache.ResultPurity;
import dev.freezeframe.worker.channel.AttemptEndpoint;
import dev.freezeframe.worker.observation.AccessRecorder;
import dev.freezeframe.worker.observation.AllocationObserver;
import dev.freezeframe.worker.sandbox.ExposedDirectory;
import dev.freezeframe.worker.sandbox.Sandbox;
import dev.freezeframe.worker.sandbox.SandboxExit;
import dev.freezeframe.worker.sandbox.SandboxLauncher;
import dev.freezeframe.worker.sandbox.SystemCallHandler;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The blocking steps of one attempt. {@link AttemptExecution} runs them one at a time. */
final class AttemptSteps implements FailedSandboxes.AttemptFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(AttemptSteps.class);
  private static final Set<Termination.Cause> CAUSES_WITH_OUTPUTS =
      Set.of(
          Termination.Cause.SUCCESS,
          Termination.Cause.EXIT_CODE,
          Termination.Cause.SIGNAL,
          Termination.Cause.TIMEOUT);

  /** Bounds the size of a failed result. Beyond it, the reads count as unknown. */
  private static final int MAX_UNCHECKED_READ_COUNT = 20_000;

  private final AttemptId attempt;
  private final WorkerStorage storage;
  private final SandboxLauncher launcher;
  private final AttemptEndpoint endpoint;
  private final ExposedDirectory pythonDirectory;
  private final TaskLog log;
  private final InputSpace.Share inputSpace;
  private final HeldCalls heldCalls;
  private final ExecGuard execGuard = new ExecGuard();
  private final TaskExecution.Listener listener;
  private final DiskContention diskContention;
  private final DiskUser diskUser;
  private final AllocationObserver allocations;
  private final FailedSandboxes failedSandboxes;
  private final BooleanSupplier isWorkerLeaving;
  private Optional<Sandbox> launchedSandbox = Optional.empty();
  private final Workspace workspace;
  private final LinkedOutputs linkedOutputs;
  private boolean isSender;
  private boolean hasFailed;
  private boolean hasSucceeded;
  private boolean resultDescribesLog;
  private OptionalLong initialWritebackErrorCount = OptionalLong.empty();
  private long launchNanos = System.nanoTime();
  private long launchOomKillCount = Long.MAX_VALUE;
  private AttemptSpecification specification = AttemptSpecification.getDefaultInstance();

  AttemptSteps(
      AttemptId attempt,
      WorkerStorage storage,
      SandboxLauncher launcher,
      AttemptEndpoint endpoint,
      ExposedDirectory pythonDirectory,
      InputSpace.Share inputSpace,
      FailedSandboxes failedSandboxes,
      BooleanSupplier isWorkerLeaving,
      TaskExecution.Listener listener) {
    this.attempt = attempt;
    this.storage = storage;
    this.launcher = launcher;
    this.endpoint = endpoint;
    this.pythonDirectory = pythonDirectory;
    this.inputSpace = inputSpace;
    this.heldCalls = new HeldCalls(listener::onFetchWaitChanged, System::nanoTime);
    this.workspace =
        new Workspace(attempt, storage, inputSpace, launcher.getCapabilities(), heldCalls);
    this.log = storage.getLogs().createLog(attempt);
    this.linkedOutputs = new LinkedOutputs(storage.getStore());
    this.listener = listener;
    this.failedSandboxes = failedSandboxes;
    this.isWorkerLeaving = isWorkerLeaving;
    this.diskContention = storage.getDiskMonitor().getContention();
    this.diskUser = new DiskUser(attempt, this::listWrittenPaths, endpoint::isAwaitingMessage);
    this.allocations =
        new AllocationObserver(
            (file, sizeBytes) ->
                storage.getDiskMonitor().announceAllocation(diskUser, file, sizeBytes));
  }

  HeldCalls getHeldCalls() {
    return heldCalls;
  }

  DiskUser getDiskUser() {
    return diskUser;
  }

  /** Returns whether the task declares an output or can send a message. */
  boolean hasResults() {
    return isSender || specification.getOutputsCount() > 0;
  }

  private List<Path> listWrittenPaths() {
    List<Path> paths = new ArrayList<>(List.of(log.getFile()));
    workspace.findScratchDirectory().ifPresent(paths::add);
    paths.addAll(endpoint.listLogFiles());
    return paths;
  }

  void prepareAttempt() throws IOException, InterruptedException {
    diskContention.addUser(diskUser);
    diskContention.awaitSpace(diskUser, listener::isHeld, _ -> {});
    RetryBackoff backoff = new RetryBackoff(attempt, "prepare inputs");
    while (true) {
      try {
        prepareFiles();
        break;
      } catch (IOException e) {

        if (e instanceof BlobUnavailableException) {
          storage.reportUnreachableWorkers();
        }
        if (!Terminations.mentionsFullDisk(e.toString()) || !failedSandboxes.reclaimSpace()) {
          backoff.awaitRetry(e);
        }
      }
    }
    new ToolchainGuard(storage).checkToolchain(specification);
    storage.getSaver().prepareConnection(attempt, specification.getOutputUse());
    endpoint.open(
        specification.getSenderNamesMap(),
        specification.getReceiverNamesMap(),
        workspace.getSocketDirectory().hostDirectory());
    if (launcher.getCapabilities().namespaces()) {
      endpoint.permitSocketReuse();
    }
  }

  /** Valid from the launch. */
  boolean hasChannels() {
    return isSender || specification.getSenderNamesCount() > 0;
  }

  Sandbox launchCommand(Consumer<SandboxExit> exitListener) throws IOException {
    launchNanos = System.nanoTime();
    diskUser.recordLaunch();
    launchOomKillCount = OomKillCounter.MACHINE.getRecentCount();

    Sandbox sandbox =
        launcher.createSandbox(
            workspace.describeSandbox(
                specification, createEnvironment(), log.getFile(), pythonDirectory),
            findRecorder()
                .<SystemCallHandler>map(recorder -> recorder.includeObserver(allocations)),
            exitListener);
    sandbox.setPausePolicy(specification.getOnPause());
    heldCalls.setSandbox(sandbox);
    log.setFlusher(sandbox::flushLog);
    sandbox.setDebuggerStopListener(endpoint::setStoppedByDebugger);
    endpoint.markLaunched(sandbox::listProcesses);
    endpoint.setLogFailureListener(
        () -> {
          // The write is retried, so a frozen task is killed after its resume.
          if (!listener.isHeld()) {
            sandbox.kill();
          }
        });
    launchedSandbox = Optional.of(sandbox);
    return sandbox;
  }

  /**
   * Any thread may call this, before it starts a command of {@code exec} in the sandbox. Blocks.
   */
  @Override
  public void recordExec() throws IOException {
    execGuard.admitExec(this::prepareExec);
  }

  private void prepareExec() throws IOException {
    linkedOutputs.separateFiles();
    try {
      workspace.prepareExec();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the fetch of the task's files was interrupted");
    }
  }

  /** See {@link TaskExecution#guardSources}. An unobserved command may access any path. */
  void guardSources(List<String> paths, Runnable onAccess) {
    try {
      if (findRecorder().isEmpty() || !workspace.tryGuardSources(paths, onAccess)) {
        onAccess.run();
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("cannot check the accesses to the replaced sources {}", paths, e);
      onAccess.run();
    }
  }

  /** Completes the logs once no process is left, and returns how the attempt has really ended. */
  Termination concludeAttempt(Termination reported) {
    if (specification.getIsProbe()) {
      return Terminations.describeProbe(
          Terminations.isSuccess(workspace.checkPlaceholders(reported)));
    }
    Termination termination =
        applyFullDisk(applyBrokenDisk(workspace.checkPlaceholders(checkTermination(reported))));
    return findRecorder()
        .map(recorder -> Terminations.applyInterference(termination, recorder))
        .orElse(termination);
  }

  /** A failure that leaves nothing to save would not otherwise reveal that the disk has failed. */
  private Termination applyBrokenDisk(Termination termination) {
    if (Terminations.isSuccess(termination) || termination.getCause() == Termination.Cause.LOST) {
      return termination;
    }
    return storage
        .getDiskMonitor()
        .findDiskFailure()
        .map(
            failure ->
                termination.toBuilder()
                    .mergeFrom(Terminations.describeException(failure, Termination.Cause.LOST))
                    .build())
        .orElse(termination);
  }

  /** Decides whether, and when, a task runs again whose attempt was lost for lack of space. */
  private Termination applyFullDisk(Termination termination) {
    return termination.getCause() == Termination.Cause.LOST
            && Terminations.mentionsFullDisk(termination.getMessage())
        ? diskContention.concludeShortage(
            diskUser, termination, inputSpace.getRefusedBytes(), isSender)
        : termination;
  }

  private Termination checkTermination(Termination reported) {
    try {
      endpoint.seal();

      Termination termination =
          addLogExcerpt(OomKillCounter.MACHINE.explainTermination(reported, launchOomKillCount));
      if (isCausedByFullDisk(termination)) {
        return termination.toBuilder()
            .setCause(Termination.Cause.LOST)
            .clearWorkerFailed()
            .setMessage("No space left on device")
            .build();
      }
      if (termination.hasExitCode() && CAUSES_WITH_OUTPUTS.contains(termination.getCause())) {
        Optional<String> separatedLink = workspace.findSeparatedLink();
        if (separatedLink.isPresent()) {
          return Terminations.applySeparatedLink(termination, separatedLink.get());
        }
      }
      if (Terminations.isSuccess(termination)) {
        workspace.checkOutputs();
      }
      return addFailureHint(termination);
    } catch (IOException | RuntimeException | StackOverflowError e) {
      return describeOutputFailure(e, reported);
    }
  }

  private Termination addFailureHint(Termination termination) {
    if (termination.getCause() != Termination.Cause.EXIT_CODE
        || !launcher.getCapabilities().namespaces()) {
      return termination;
    }
    return workspace
        .findFailureHint(specification, termination.getLogTail())
        .map(
            hint ->
                termination.toBuilder().setMessage(termination.getMessage() + "; " + hint).build())
        .orElse(termination);
  }

  /** The command may have read zeros from any unsynced file: an input, a layer, or its own. */
  private Termination applyFailedWriteback(Termination termination) {
    if (termination.getCause() == Termination.Cause.LOST
        || termination.getCause() == Termination.Cause.DISTURBED
        || termination.getDiskFull()
        || initialWritebackErrorCount.isEmpty()
        || launcher.countWritebackErrors() == initialWritebackErrorCount.getAsLong()) {
      return termination;
    }
    return Terminations.createWorkerFailure(
        "a write-back failed on the worker's disk, so the command may have read wrong data");
  }

  AttemptResult saveResult(Termination reported) throws InterruptedException {
    Termination termination = applyFailedWriteback(reported);
    AttemptResult result =
        saveFiles(termination, CAUSES_WITH_OUTPUTS.contains(termination.getCause()));
    if (termination.getCause() != Termination.Cause.LOST) {
      result = result.toBuilder().setTermination(applyFullDisk(result.getTermination())).build();
    }
    // The worker reads some files of the layers to find the outputs.
    Termination checked = workspace.checkPlaceholders(result.getTermination());
    if (checked.getCause() != result.getTermination().getCause()) {
      result = saveFiles(checked, /* withOutputs= */ false);
    }
    // Read after the save, because a task can react to SIGTERM sooner than the worker.
    if (isWorkerLeaving.getAsBoolean()) {
      result =
          saveFiles(
              Terminations.createFailure(Termination.Cause.LOST, "its worker got SIGTERM"),
              /* withOutputs= */ false);
    }
    resultDescribesLog = result.getTermination().getCause() != Termination.Cause.LOST;
    if (Terminations.isSuccess(result.getTermination())) {
      hasSucceeded = true;
      diskContention.forgetShortages(attempt);
    } else if (result.getTermination().getCause() != Termination.Cause.LOST
        && !result.getTermination().getDiskFull()) {
      hasFailed = true;
      launchedSandbox.ifPresent(this::keepFailedSandbox);
    }
    // Read last, because exec can also start while the outputs are being saved.
    return execGuard.hasAdmittedExec()
        ? result.toBuilder().setTouchedByExec(true).clearObservations().build()
        : result;
  }

  /** The save of a success can fail after it has linked some outputs. */
  private void keepFailedSandbox(Sandbox sandbox) {
    try {
      linkedOutputs.separateFiles();
      failedSandboxes.addSandbox(attempt, sandbox, this);
    } catch (IOException e) {
      LOGGER.warn("cannot keep the sandbox of a failed attempt", e);
    }
  }

  private AttemptResult saveFiles(Termination termination, boolean withOutputs)
      throws InterruptedException {
    if (termination.getCause() == Termination.Cause.LOST || termination.getDiskFull()) {
      // The leader may make this result final, and receivers may have its messages.
      return AttemptResult.newBuilder()
          .setTermination(termination)
          .setEndpoint(endpoint.sealCounters())
          .build();
    }

    try {
      Optional<ResultSaver.OutputCollector> collector =
          withOutputs
              ? workspace
                  .findOutputs(Terminations.isSuccess(termination))
                  .map(found -> found.reportStoredOutputs(specification, listener))
              : Optional.empty();
      Optional<List<Observation>> observations =
          Terminations.isSuccess(termination)
              ? workspace.collectObservations(specification)
              : Optional.empty();
      List<Observation> partialObservations =
          Terminations.isSuccess(termination) && observations.isEmpty()
              ? workspace.collectPartialObservations(specification)
              : List.of();
      if (Terminations.isSuccess(termination)) {
        workspace.checkHiddenReads(specification);
        // The next attempt gets the CPU slot during the save, and would otherwise need a new copy.
        execGuard.runUnlessAdmitted(workspace::releaseUnneededInputs);
      }
      var saver =
          new ResultSaver(
              attempt, storage.getSaver(), log, endpoint.seal(), collector, observations);
      // Without namespaces, other tasks can reach the sandbox. That of a failure is kept for exec.
      if (launcher.getCapabilities().namespaces() && Terminations.isSuccess(termination)) {
        saver.linkOutputs(linkedOutputs);
      }
      if (Terminations.isSuccess(termination)) {
        saver.setEarlierOutputs(specification.getEarlierOutputs());
        // If the leader refuses those holders, as it does drained ones, the next save uses others.
        specification = specification.toBuilder().clearEarlierOutputs().build();
      }
      AttemptResult result =
          saver
              .includePartialObservations(partialObservations)
              .saveResult(
                  termination,
                  new BundleSaver.ReplicaHints(
                      attempt, specification.getOutputUse(), workspace.estimateOutputBytes()))
              .toBuilder()
              .addAllUncheckedReadPathIds(listUncheckedReads(termination))
              .build();
      return workspace.addPortability(
          ResultPurity.addPurity(result, specification, findRecorder(), storage.getStore()),
          specification,
          observations.orElse(List.of()));
    } catch (IOException | RuntimeException | StackOverflowError e) {
      if (Terminations.isSuccess(termination)) {
        return saveFiles(describeOutputFailure(e, termination), /* withOutputs= */ false);
      }
      // The failure of a command matters more than the files that it has left.
      return saveFiles(
          withOutputs ? termination : Terminations.describeException(e, Termination.Cause.LOST),
          /* withOutputs= */ false);
    }
  }

  /** A sequential task may have failed only because it has not seen the files of an earlier one. */
  private List<Long> listUncheckedReads(Termination termination) throws IOException {
    OverlaySpecification overlay = specification.getOverlay();
    if (!overlay.getEdge().getIsSequential()
        || termination.getCause() != Termination.Cause.EXIT_CODE) {
      return List.of();
    }
    return workspace
        .collectObservations(specification)
        .map(observations -> ReadPathIds.computeReadIds(observations, overlay.getWorkspace()))
        .filter(pathIds -> pathIds.size() <= MAX_UNCHECKED_READ_COUNT)
        .orElse(PathIds.UNKNOWN_READS);
  }

  /** Blocks for as long as the files of a failed attempt are kept. */
  void releaseFiles() {

    storage.getLogs().archiveLog(log, /* archivesEmptyLog= */ !resultDescribesLog);
    failedSandboxes.releaseFiles(attempt, this);
    if (hasSucceeded) {
      specification.getUnsharedInputsList().forEach(storage.getStore()::releaseBlob);
    }
  }

  @Override
  public void releaseReservations() {
    inputSpace.releaseSpace();
    diskContention.removeUser(diskUser);
  }

  @Override
  public long measureBytes() {
    return diskUser.measureBytes(0);
  }

  @Override
  public boolean isObsolete() throws InterruptedException {
    try {
      storage.getLeader().locateBundle(attempt);
      return false;
    } catch (RpcException e) {
      return e.getCode() == RpcErrorCode.STALE;
    }
  }

  @Override
  public void deleteFiles() {
    execGuard.closeAdmission();
    try {
      // A command of exec can outlive the attempt, so no other attempt may reuse its tree.
      if (execGuard.hasAdmittedExec() || hasFailed) {
        workspace.discardFiles(/* isUnused= */ !execGuard.hasAdmittedExec());
      } else {
        workspace.releaseFiles();
      }
    } finally {
      releaseReservations();
    }
  }

  private void prepareFiles() throws IOException, InterruptedException {
    // The files of a failed try would count against the space for this one.
    workspace.releaseFiles();
    storage.getStore().getSpace().ensureSpace(DiskMonitor.MIN_START_BYTES);
    // Fetched again for each try, because repair moves bundles.
    AttemptSpecification fetched = storage.getLeader().getSpecification(attempt);
    isSender = fetched.getReceiverNamesCount() > 0;

    long errorCount = launcher.estimateWritebackErrorCount();
    initialWritebackErrorCount = OptionalLong.of(errorCount);
    storage.getLayers().recordWritebackErrors(errorCount);
    workspace.prepareFiles(fetched, errorCount);
    specification = fetched.toBuilder().clearInputs().clearWorkers().build();
  }

  /** Without namespaces, the worker's own files could not be told from the host's. */
  private Optional<AccessRecorder> findRecorder() {
    return launcher.getCapabilities().namespaces() && !specification.getUnobserved()
        ? workspace.findRecorder()
        : Optional.empty();
  }

  private Map<String, String> createEnvironment() {
    Map<String, String> environment = new HashMap<>();
    environment.put("PATH", LocalTools.DEFAULT_SEARCH_PATH);
    environment.putAll(specification.getEnvironmentMap());
    environment.merge(
        "PYTHONPATH",
        launcher.getTaskPath(pythonDirectory).toString(),
        (own, sdk) -> own + ":" + sdk);
    environment.put("FREEZEFRAME_RUN", attempt.getRun());
    environment.put("FREEZEFRAME_TASK", specification.getTaskName());
    environment.put("FREEZEFRAME_ATTEMPT", Integer.toString(attempt.getNumber()));
    environment.put(
        AttemptEndpoint.SOCKET_VARIABLE,
        launcher
            .getTaskPath(workspace.getSocketDirectory())
            .resolve(AttemptEndpoint.SOCKET_NAME)
            .toString());
    return environment;
  }

  /**
   * The disk need not be full any more: a compiler that runs out of space deletes its output. The
   * log need not mention it, because it is on the same disk.
   */
  private boolean isCausedByFullDisk(Termination termination) {
    DiskMonitor monitor = storage.getDiskMonitor();
    monitor.measureFreeBytes();
    // A command can ignore a failed write, as a shell script does, and exit with 0.
    if (Terminations.isSuccess(termination)) {
      return diskUser.hasSeenFullDisk();
    }
    // An error in the log may concern another file system, so without a measurement that supports
    // it, only the first attempt is retried.
    return monitor.wasNearlyFullSince(launchNanos)
        || (Terminations.mentionsFullDisk(termination.getLogTail())
            && (attempt.getNumber() == 1 || monitor.wasBelowHeadroomSince(launchNanos)));
  }

  private Termination describeOutputFailure(Throwable failure, Termination exit) {
    return addLogExcerpt(
        exit.toBuilder()
            .mergeFrom(Terminations.describeException(failure, Termination.Cause.BAD_OUTPUT))
            .build());
  }

  private Termination addLogExcerpt(Termination termination) {
    try {
      return Terminations.isSuccess(termination)
          ? termination
          : termination.toBuilder().setLogTail(log.readExcerpt()).build();
    } catch (IOException e) {
      return termination.toBuilder().setLogTail("cannot read the log: " + e).build();
    }
  }
}
