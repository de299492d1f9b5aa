package dev.freezeframe.ninja.result;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Decides which of the changes that tasks have made reach this machine, and with which times. */
public final class OutputPublisher {
  private static final int MAX_REPORTED_PATH_COUNT = 10;

  private final Path buildDirectory;
  private final List<Path> roots;
  private final FileDigests digests;
  private final Predicate<String> isDeclaredOutput;
  private final Set<Path> conflicts = new TreeSet<>();

  /** The tasks in whose sandboxes {@code exec} has run, and their descendants. */
  private final BitSet execDependentTasks = new BitSet();

  private final Set<Path> execDependentFiles = new HashSet<>();
  private final Set<Path> withheldFiles = new TreeSet<>();

  /** {@code isDeclaredOutput} takes a path as a plan writes it. */
  public OutputPublisher(
      BuildWorkspace workspace, FileDigests digests, Predicate<String> isDeclaredOutput) {
    this.buildDirectory = Path.of(workspace.getBuildDirectory());
    this.roots = workspace.getRootsList().stream().map(root -> Path.of(root.getPath())).toList();
    this.digests = digests;
    this.isDeclaredOutput = isDeclaredOutput;
  }

  /** Call it for each task after its dependencies. */
  public void publishOutputs(StagedResult staged) throws IOException {
    EdgeResult result = staged.result();
    boolean dependsOnExec =
        result.getTouchedByExec()
            || result.getDependenciesList().stream().anyMatch(execDependentTasks::get);
    execDependentTasks.set(result.getTask(), dependsOnExec);
    if (result.getOutputsCount() == 0) {
      return;
    }
    List<FileEntry> outputs = clampTimes(result.getOutputsList());

    try (ChangeWriter writer = new ChangeWriter(roots)) {
      for (int index = 0; index < outputs.size(); index++) {
        FileEntry output = outputs.get(index);
        Path file = buildDirectory.resolve(output.getPath()).normalize();
        if (StagedResult.isDiscardedDepfile(output, result.getEdge())) {
          continue;
        }
        if (dependsOnExec && !admitExecDependentChange(output, file)) {
          withheldFiles.add(file);

        } else if (!publishOutput(output, staged.getOutputFile(index), file, writer)) {
          conflicts.add(file);
        }
      }
    }
  }

  /** Returns whether an output would replace a file that is new or edited since the submission. */
  public boolean wouldReplaceLocalChange(List<StagedResult> results) throws IOException {
    for (StagedResult staged : results) {
      for (FileEntry output : staged.result().getOutputsList()) {
        if (!isReplaceable(buildDirectory.resolve(output.getPath()).normalize(), output)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isReplaceable(Path file, FileEntry output) throws IOException {
    if (Files.isRegularFile(file, NOFOLLOW_LINKS)) {
      Digest current = digests.readCurrentDigest(file);
      return current.equals(output.getFile())
          || digests.findDigest(file).equals(Optional.of(current));
    }
    if (Files.isSymbolicLink(file)) {
      return Files.readSymbolicLink(file).toString().equals(output.getSymlinkTarget());
    }
    return output.hasDirectory() || !Files.exists(file);
  }

  public void reportWithheldFiles(Consumer<String> printLine) {
    if (!withheldFiles.isEmpty()) {
      printLine.accept(
          "These files were left as they are, because their changes may come from exec: "
              + withheldFiles.stream().limit(MAX_REPORTED_PATH_COUNT).toList());
    }
  }

  /** Throws if an output was left out to preserve a local edit. */
  public void checkConflicts() throws IOException {
    if (!conflicts.isEmpty()) {
      throw new IOException(
          "the build changed files that were also changed on this machine meanwhile, and the local versions were kept: "
              + conflicts.stream().limit(MAX_REPORTED_PATH_COUNT).toList());
    }
  }

  /**
   * Moves the times that a worker's clock has put in the future to the present, in the same order.
   * To {@code make}, such a file would look up to date even after an edit of its source.
   */
  private static List<FileEntry> clampTimes(List<FileEntry> outputs) {
    long nowNanos = FileMetadata.getCurrentTimeNanos();
    List<Long> futureTimes =
        outputs.stream()
            .map(FileEntry::getModifiedTimeNs)
            .filter(
                time -> time > nowNanos && time - nowNanos <= FileMetadata.MAX_CLOCK_SKEW.toNanos())
            .sorted()
            .distinct()
            .toList();
    return outputs.stream()
        .map(
            output -> {
              int rank = Collections.binarySearch(futureTimes, output.getModifiedTimeNs());
              return rank < 0
                  ? output
                  : output.toBuilder().setModifiedTimeNs(nowNanos + rank).build();
            })
        .toList();
  }

  /** Any other path than a declared output or a new one in the build directory may be a source. */
  private boolean admitExecDependentChange(FileEntry output, Path file) {
    if (file.startsWith(buildDirectory) && !Files.exists(file, NOFOLLOW_LINKS)) {
      execDependentFiles.add(file);
    }
    String path = output.getPath();
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      if (isDeclaredOutput.test(path.substring(0, end))) {
        return true;
      }
    }
    return execDependentFiles.contains(file)
        || (output.hasDirectory() && Files.isDirectory(file, NOFOLLOW_LINKS));
  }

  /** Returns false if the local file has been edited since the submission. */
  private boolean publishOutput(FileEntry output, Path stagedFile, Path file, ChangeWriter writer)
      throws IOException {
    Optional<Digest> submitted = digests.findDigest(file);
    boolean hasContent = false;
    if (submitted.isPresent() && Files.isRegularFile(file, NOFOLLOW_LINKS)) {
      Digest current = digests.readCurrentDigest(file);
      hasContent = current.equals(output.getFile());
      if (!hasContent && !current.equals(submitted.get())) {
        return false;
      }
    }
    writer.writeChange(output, file, stagedFile, hasContent);
    if (output.hasFile()) {
      digests.replaceDigest(file, output.getFile());
    }
    return true;
  }
}
