package dev.freezeframe.worker.execution;

import dev.freezeframe.action.LocalTools;
import dev.freezeframe.action.ScratchPaths;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.cache.ResultPortability;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.observation.AccessRecorder;
import dev.freezeframe.worker.observation.ReplacedSourceGuard;
import dev.freezeframe.worker.observation.WorkflowObserver;
import dev.freezeframe.worker.overlay.BuildEnvironment;
import dev.freezeframe.worker.overlay.ScratchDirectories;
import dev.freezeframe.worker.sandbox.ExposedDirectory;
import dev.freezeframe.worker.sandbox.OverlayMount;
import dev.freezeframe.worker.sandbox.SandboxCapabilities;
import dev.freezeframe.worker.sandbox.SandboxLauncher;
import dev.freezeframe.worker.sandbox.SandboxSpecification;
import dev.freezeframe.worker.sandbox.TemporaryDirectories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The files of an attempt: a private directory, and the run's shared roots if it has any. It
 * borrows its directories from {@link ScratchDirectories}. Methods block.
 */
final class Workspace {
  private static final Path SOCKET_DIRECTORY = Path.of("socket");

  /** It stays in a reused tree, so that no sandbox has to create it. */
  private static final Path SANDBOX_ROOT_MOUNT_POINT =
      ScratchDirectories.TEMPORARY_DIRECTORY.resolve(SandboxLauncher.SANDBOX_ROOT.getFileName());

  private final AttemptId attempt;
  private final WorkerStorage storage;
  private final InputSpace.Share inputSpace;
  private final SandboxCapabilities capabilities;
  private final HeldCalls heldCalls;
  private volatile Optional<ScratchDirectories.Tree> scratch = Optional.empty();
  private volatile Optional<PrivateDirectory> privateDirectory = Optional.empty();
  private volatile Optional<RootMounts> roots = Optional.empty();
  private Optional<AccessRecorder> recorder = Optional.empty();
  private TemporaryDirectories temporaryDirectories = TemporaryDirectories.IN_MEMORY;

  /**
   * The command must create these. In the roots, every change is an output and none is required.
   */
  private List<String> privateOutputs = List.of();

  Workspace(
      AttemptId attempt,
      WorkerStorage storage,
      InputSpace.Share inputSpace,
      SandboxCapabilities capabilities,
      HeldCalls heldCalls) {
    this.heldCalls = heldCalls;
    this.attempt = attempt;
    this.storage = storage;
    this.inputSpace = inputSpace;
    this.capabilities = capabilities;
  }

  /** Fetches the inputs and creates the files. {@link #releaseFiles} must precede another try. */
  void prepareFiles(AttemptSpecification specification, long writebackErrorCount)
      throws IOException, InterruptedException {
    Set<Path> directories =
        new HashSet<>(List.of(PrivateDirectory.PATH, SOCKET_DIRECTORY, SANDBOX_ROOT_MOUNT_POINT));
    if (!specification.hasOverlay()) {
      privateOutputs = specification.getOutputsList();
      directories.addAll(PrivateDirectory.listOutputParents(privateOutputs));
    } else if (capabilities.overlays()) {
      roots = Optional.of(new RootMounts(attempt, specification, storage));
      directories.addAll(roots.orElseThrow().acquireLayers(heldCalls));
    } else {
      throw new InvalidTreeException(
          "a Ninja build needs overlay mounts in a mount namespace, which this worker's machine does not permit");
    }
    scratch = Optional.of(storage.getScratchDirectories().acquireTree(directories));
    // Without namespaces, a process can outlive its attempt and keep an input open.
    privateDirectory =
        Optional.of(
            new PrivateDirectory(
                getScratchDirectory(),
                storage,
                inputSpace,
                capabilities.namespaces()
                    ? OptionalLong.of(writebackErrorCount)
                    : OptionalLong.empty()));
    privateDirectory.orElseThrow().prepareFiles(specification, privateOutputs);
    if (roots.isPresent()) {
      roots.get().prepareUpperLayer(getScratchDirectory());
      recorder = roots.map(RootMounts::createRecorder);
    } else if (specification.getObservesHostFiles()) {
      recorder = Optional.of(new AccessRecorder());
    }
    temporaryDirectories =
        TemporaryDirectories.create(
            getScratchDirectory().resolve(ScratchDirectories.TEMPORARY_DIRECTORY),
            specification.getHostPathsList(),
            specification.getEnvironmentOrDefault("PATH", LocalTools.DEFAULT_SEARCH_PATH),
            listRoots(specification));
    recorder.ifPresent(present -> present.setTemporaryDirectories(temporaryDirectories));
  }

  private static List<Path> listRoots(AttemptSpecification specification) {
    return specification.getOverlay().getWorkspace().getRootsList().stream()
        .map(root -> Path.of(root.getPath()))
        .toList();
  }

  /**
   * Refuses a success that has missed a host file, according to its collected observations or,
   * without any, to the search paths in its command and variables.
   */
  void checkHiddenReads(AttemptSpecification specification) throws InvalidTreeException {
    Optional<String> path = recorder.flatMap(AccessRecorder::findHiddenRead);
    if (recorder.isEmpty() && capabilities.namespaces()) {
      StringBuilder text = new StringBuilder(specification.getCommand());
      specification
          .getEnvironmentMap()
          .forEach((name, value) -> text.append('\n').append(name).append("= ").append(value));
      path = temporaryDirectories.findHiddenSearchPath(text.toString(), listRoots(specification));
    }
    if (path.isPresent()) {
      throw new InvalidTreeException(
          "the command looked for a file that it cannot see: "
              + describeHiddenPath(path.get(), specification));
    }
  }

  /** Describes a hidden host file that a failed task names in its command, variables or log. */
  Optional<String> findFailureHint(AttemptSpecification specification, String logTail) {
    String text =
        String.join(
            "\n",
            logTail,
            specification.getCommand(),
            String.join("\n", specification.getEnvironmentMap().values()));
    return temporaryDirectories
        .findHiddenPath(text, listRoots(specification))
        .map(path -> describeHiddenPath(path, specification));
  }

  private static String describeHiddenPath(String path, AttemptSpecification specification) {
    return "the worker's host has %s, but a task has its own /tmp and /dev/shm; share it with %s"
        .formatted(path, specification.hasOverlay() ? "--host-path" : "host_paths");
  }

  /** Describes the sandbox in which the command sees the prepared files. */
  SandboxSpecification describeSandbox(
      AttemptSpecification specification,
      Map<String, String> environment,
      Path logFile,
      ExposedDirectory pythonDirectory) {
    List<OverlayMount> mounts =
        roots.map(present -> present.listMounts(getScratchDirectory())).orElse(List.of());
    var scratchPaths = new ScratchPaths(specification.getOverlay().getWorkspace());
    return new SandboxSpecification(
        specification.getCommand(),
        roots.isPresent() ? BuildEnvironment.addVariables(environment) : environment,
        getPrivateDirectory(),
        logFile,
        List.of(getSocketDirectory(), pythonDirectory),
        mounts,
        roots.map(RootMounts::getBuildDirectory),
        specification.getCritical() ? SchedulingPolicy.BATCH : SchedulingPolicy.IDLE,
        specification.getOutputsList(),
        file -> scratchPaths.containsPath(file.toString()),
        specification.getReceiverNamesCount() > 0,
        /* waitsForJobs= */ !specification.getIsRemoteAction(),
        temporaryDirectories,
        specification.getMemoryLimitBytes());
  }

  Path getPrivateDirectory() {
    return getScratchDirectory().resolve(PrivateDirectory.PATH);
  }

  ExposedDirectory getSocketDirectory() {
    return new ExposedDirectory("socket", getScratchDirectory().resolve(SOCKET_DIRECTORY));
  }

  /**
   * Throws {@link InvalidTreeException} if a command that exited with 0 lacks a required output.
   */
  void checkOutputs() throws IOException {
    privateDirectory.orElseThrow().checkOutputs(privateOutputs);
    Optional<String> detachedPath = recorder.flatMap(AccessRecorder::findDetachedDirectory);
    if (detachedPath.isPresent()) {
      throw new InvalidTreeException(
          "the command renamed %s while a process was in it or had it open, and on a worker that is not root that process then finds it empty; leave that directory first"
              .formatted(detachedPath.get()));
    }
    Optional<String> reason = recorder.flatMap(AccessRecorder::findIncompletenessReason);
    if (reason.isPresent() && roots.isPresent() && roots.get().hasCompiledNothing()) {
      throw new InvalidTreeException(
          "the command wrote neither an output nor its depfile, and %s; a compile server that is shared with other tasks writes outside this task's files, so build without it"
              .formatted(reason.get()));
    }
  }

  /**
   * Returns nothing if a command that has ended, and has or has not {@code succeeded}, left no file
   * to save.
   */
  Optional<ResultSaver.OutputCollector> findOutputs(boolean succeeded) throws IOException {
    return roots.isPresent()
        ? roots.get().findOutputs(succeeded).map(this::markReplacedFiles)
        : privateDirectory.flatMap(directory -> directory.findOutputs(privateOutputs, succeeded));
  }

  /** Returns a path that the command, which has ended, may have separated from its hard links. */
  Optional<String> findSeparatedLink() throws IOException {
    return roots.isPresent() ? roots.get().findSeparatedLink() : Optional.empty();
  }

  /** The returned collector must run after {@link #collectObservations}. */
  private ResultSaver.OutputCollector markReplacedFiles(ResultSaver.OutputCollector collector) {
    Path buildDirectory = roots.orElseThrow().getBuildDirectory();
    AccessRecorder accesses = recorder.orElseThrow();
    return sink ->
        collector.collectOutputs(sink).stream()
            .map(
                entry ->
                    entry.hasFile()
                            && accesses.hasReplacedFile(
                                buildDirectory.resolve(entry.getPath()).normalize().toString())
                        ? entry.toBuilder().setCreated(true).build()
                        : entry)
            .toList();
  }

  /**
   * Returns a cheap lower bound on the size of the outputs, which guides the choice of a replica.
   */
  long estimateOutputBytes() {
    return privateDirectory
        .map(directory -> directory.estimateOutputBytes(privateOutputs))
        .orElse(0L);
  }

  /** See {@link ReplacedSourceGuard#guardSources}. Returns false without roots or a recorder. */
  boolean tryGuardSources(List<String> paths, Runnable onAccess) throws IOException {
    if (recorder.isEmpty() || roots.isEmpty()) {
      return false;
    }
    recorder.get().getSourceGuard().guardSources(paths, roots.get().createView(), onAccess);
    return true;
  }

  /** Returns what must see the command's system calls for {@link #collectObservations}. */
  Optional<AccessRecorder> findRecorder() {
    return recorder;
  }

  /** Returns what the command has read, if all of that is known. */
  Optional<List<Observation>> collectObservations(AttemptSpecification specification)
      throws IOException {
    if (roots.isPresent()) {
      return recorder
          .orElseThrow()
          .collectObservations(roots.get().createScope(specification), storage.getDigests());
    }
    WorkflowObserver observer = privateDirectory.orElseThrow().createObserver();
    return recorder.isPresent()
        ? observer.observeInputsAndHost(recorder.get(), privateOutputs, storage.getDigests())
        : Optional.of(observer.observeInputs());
  }

  /** Adds the finding of {@link ResultPortability} if {@code result} is the pure one of an edge. */
  AttemptResult addPortability(
      AttemptResult result, AttemptSpecification specification, List<Observation> observations)
      throws IOException {
    return roots.isEmpty() || !result.getPurity().hasSearchPathHash()
        ? result
        : ResultPortability.addPortability(
            result,
            specification,
            observations,
            recorder.orElseThrow(),
            roots.get().createView(),
            storage.getStore());
  }

  /** Returns the known reads of an edge for which {@link #collectObservations} returns nothing. */
  List<Observation> collectPartialObservations(AttemptSpecification specification)
      throws IOException {
    return roots.isPresent()
        ? recorder
            .orElseThrow()
            .collectPartialObservations(
                roots.get().createScope(specification), storage.getDigests())
        : List.of();
  }

  /** See {@link PrivateDirectory#releaseUnneededInputs}. No process may be left. */
  void releaseUnneededInputs() {
    privateDirectory.ifPresent(directory -> directory.releaseUnneededInputs(privateOutputs));
  }

  /** Must precede a command of {@code exec}. */
  void prepareExec() throws IOException, InterruptedException {
    if (privateDirectory.isPresent()) {
      privateDirectory.get().restoreInputs();
    }
    if (roots.isPresent()) {
      roots.get().fillAllFiles();
    }
  }

  /** See {@link LayerFiller#checkTermination}. */
  Termination checkPlaceholders(Termination termination) {
    return roots.map(present -> present.checkPlaceholders(termination)).orElse(termination);
  }

  /** Returns the root of the borrowed tree. Thread-safe. */
  Optional<Path> findScratchDirectory() {
    return scratch.map(ScratchDirectories.Tree::root);
  }

  /** Deletes the attempt's files and returns its directories, once no process is left. */
  void releaseFiles() {
    releaseFiles(storage.getScratchDirectories()::releaseTree, /* isUnused= */ true);
  }

  /**
   * Like {@link #releaseFiles}, but no other attempt gets the directories. One can get the inputs
   * if {@code isUnused} confirms that no process has them.
   */
  void discardFiles(boolean isUnused) {
    releaseFiles(storage.getScratchDirectories()::discardTree, isUnused);
  }

  private void releaseFiles(Consumer<ScratchDirectories.Tree> treeReceiver, boolean isUnused) {
    privateDirectory.ifPresent(directory -> directory.releaseInputs(isUnused));
    roots.ifPresent(RootMounts::releaseLayers);
    Optional<ScratchDirectories.Tree> released = scratch;
    scratch = Optional.empty();
    released.ifPresent(treeReceiver);
  }

  private Path getScratchDirectory() {
    return findScratchDirectory().orElseThrow();
  }
}
