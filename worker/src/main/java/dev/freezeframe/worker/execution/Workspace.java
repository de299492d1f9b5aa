package dev.freezeframe.worker.execution;

import dev.freezeframe.action.DigestCache;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.observation.AccessRecorder;
import dev.freezeframe.worker.overlay.GitRepositories;
import dev.freezeframe.worker.overlay.ScratchDirectories;
import dev.freezeframe.worker.sandbox.ExposedDirectory;
import dev.freezeframe.worker.sandbox.OverlayMount;
import dev.freezeframe.worker.sandbox.SandboxSpecification;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * An attempt's directories, which it borrows from {@link ScratchDirectories}, and the sandbox that
 * shows them. A subclass decides how inputs become files and how files become outputs. Methods
 * block.
 */
abstract sealed class Workspace permits OverlayWorkspace, PrivateWorkspace {
  static final Path PRIVATE_DIRECTORY = Path.of("work");
  private static final Path SOCKET_DIRECTORY = Path.of("socket");

  private final ScratchDirectories scratchDirectories;
  private volatile Optional<ScratchDirectories.Tree> scratch = Optional.empty();

  Workspace(ScratchDirectories scratchDirectories) {
    this.scratchDirectories = scratchDirectories;
  }

  /**
   * Fetches the inputs and creates the files. After any failure except an {@link
   * dev.freezeframe.files.InvalidTreeException}, a new workspace tries again with fresh holders.
   */
  abstract void prepareFiles(AttemptSpecification specification)
      throws IOException, InterruptedException;

  abstract List<OverlayMount> listMounts();

  /** Returns where the command starts, unless that is the private directory. */
  Optional<Path> findTaskDirectory() {
    return Optional.empty();
  }

  /** Describes the sandbox in which the command sees the prepared files. */
  final SandboxSpecification describeSandbox(
      AttemptSpecification specification,
      Map<String, String> environment,
      Path logFile,
      ExposedDirectory pythonDirectory) {
    return new SandboxSpecification(
        specification.getCommand(),
        specification.hasOverlay() ? GitRepositories.configureGit(environment) : environment,
        resolveScratch(PRIVATE_DIRECTORY),
        logFile,
        List.of(getSocketDirectory(), pythonDirectory),
        listMounts(),
        findTaskDirectory(),
        specification.getCritical() ? SchedulingPolicy.BATCH : SchedulingPolicy.IDLE,
        specification.getOutputsList());
  }

  final ExposedDirectory getSocketDirectory() {
    return new ExposedDirectory("socket", resolveScratch(SOCKET_DIRECTORY));
  }

  /** Borrows a tree with the directories of every attempt, and with {@code furtherDirectories}. */
  final void acquireDirectories(Set<Path> furtherDirectories) throws IOException {
    Set<Path> directories = new HashSet<>(furtherDirectories);
    directories.addAll(List.of(PRIVATE_DIRECTORY, SOCKET_DIRECTORY));
    scratch = Optional.of(scratchDirectories.acquireTree(directories));
  }

  final Path resolveScratch(Path relativePath) {
    return scratch.orElseThrow().root().resolve(relativePath);
  }

  /**
   * Throws {@code InvalidTreeException} if a command that exited with 0 lacks a required output.
   */
  abstract void checkOutputs(List<String> outputs) throws IOException;

  /**
   * Returns nothing if a command that has ended, and has or has not {@code succeeded}, left no file
   * to save.
   */
  abstract Optional<ResultSaver.OutputCollector> findOutputs(
      List<String> outputs, boolean succeeded) throws IOException;

  /**
   * Returns a cheap lower bound on the size of the outputs, which guides the choice of a replica.
   */
  long estimateOutputBytes(List<String> outputs) {
    return 0;
  }

  /** Returns what must see the command's system calls for {@link #collectObservations}. */
  abstract Optional<AccessRecorder> findRecorder();

  /** Returns what the command has read, if all of that is known. */
  abstract Optional<List<Observation>> collectObservations(
      AttemptSpecification specification, DigestCache digests) throws IOException;

  /** Returns the root of the borrowed tree. Thread-safe. */
  final Optional<Path> findScratchDirectory() {
    return scratch.map(ScratchDirectories.Tree::root);
  }

  /** Returns whether a writer of an input would wait for {@link #removeLeasedInputs}. */
  boolean hasInputLeases() {
    return false;
  }

  /** Returns whether a process outside the sandbox has asked to write to a leased input. */
  boolean hasInputWriter() {
    return false;
  }

  /** Lets such a process write. The task must not be executing. */
  void removeLeasedInputs() throws IOException {}

  /** Releases the inputs that are shared with other attempts. */
  abstract void releaseInputs();

  /** Deletes the attempt's files and returns its directories, once no process is left. */
  final void releaseFiles() throws IOException {
    releaseInputs();
    if (scratch.isPresent()) {
      ScratchDirectories.Tree released = scratch.get();
      scratch = Optional.empty();
      scratchDirectories.releaseTree(released);
    }
  }
}
