package dev.freezeframe.worker.execution;

import dev.freezeframe.action.DigestCache;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.observation.AccessRecorder;
import dev.freezeframe.worker.sandbox.ExposedDirectory;
import dev.freezeframe.worker.sandbox.SandboxSpecification;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** How an attempt's inputs become files, and how its files become outputs. Methods block. */
interface Workspace {
  /**
   * Fetches the inputs and creates the files. After any failure except an {@link
   * dev.freezeframe.files.InvalidTreeException}, it is called again with fresh holders.
   */
  void prepareFiles(AttemptSpecification specification) throws IOException, InterruptedException;

  /** Describes the sandbox in which the command sees the prepared files. */
  SandboxSpecification describeSandbox(
      String command,
      Map<String, String> environment,
      Path logFile,
      List<ExposedDirectory> exposedDirectories,
      SchedulingPolicy policy,
      List<String> outputs);

  /**
   * Throws {@code InvalidTreeException} if a command that exited with 0 lacks a required output.
   */
  void checkOutputs(List<String> outputs) throws IOException;

  /**
   * Returns nothing if a command that has ended, and has or has not {@code succeeded}, left no file
   * to save.
   */
  Optional<ResultSaver.OutputCollector> findOutputs(List<String> outputs, boolean succeeded)
      throws IOException;

  /**
   * Returns a cheap lower bound on the size of the outputs, which guides the choice of a replica.
   */
  default long estimateOutputBytes(List<String> outputs) {
    return 0;
  }

  /** Returns what must see the command's system calls for {@link #collectObservations}. */
  Optional<AccessRecorder> findRecorder(AttemptSpecification specification);

  /** Returns what the command has read, if all of that is known. */
  Optional<List<Observation>> collectObservations(
      AttemptSpecification specification, DigestCache digests) throws IOException;

  /** Returns where the task writes, if that is outside the attempt's directory. Thread-safe. */
  default Optional<Path> findScratchDirectory() {
    return Optional.empty();
  }

  /** Returns whether a writer of an input would wait for {@link #removeLeasedInputs}. */
  default boolean hasInputLeases() {
    return false;
  }

  /** Returns whether a process outside the sandbox has asked to write to a leased input. */
  default boolean hasInputWriter() {
    return false;
  }

  /** Lets such a process write. The task must not be executing. */
  default void removeLeasedInputs() throws IOException {}

  /** Releases the files that are shared with other attempts, once no process is left. */
  default void releaseSharedFiles() throws IOException {}
}
