package dev.freezeframe.worker.execution;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.BlobSink;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.files.PathAliases;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.worker.observation.WorkflowObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A directory with private copies of the declared inputs, from which the declared outputs are
 * taken.
 */
final class PrivateDirectory {
  /** Relative to the scratch directory of the attempt. */
  static final Path PATH = Path.of("work");

  private static final int MAX_REUSED_PARENT_COUNT = 8;
  private static final int MAX_REUSED_PATH_LENGTH = 1000;

  private final Path directory;
  private final PathAliases aliases;
  private final InputCopies inputs;

  private List<String> nestedOutputs = List.of();
  private boolean hasOptionalOutputs;

  /** Whether {@link #checkOutputs} has found no symbolic link above any output. */
  private boolean hasRealOutputParents;

  /** The inputs are reused only if there is a {@code writebackErrorCount}. */
  PrivateDirectory(
      Path scratchDirectory,
      WorkerStorage storage,
      InputSpace.Share inputSpace,
      OptionalLong writebackErrorCount) {
    this.directory = scratchDirectory.resolve(PATH);
    this.aliases = PathAliases.createLinksIn(scratchDirectory.resolve("aliases"));
    this.inputs = new InputCopies(directory, aliases, storage, inputSpace, writebackErrorCount);
  }

  /** Writes the inputs of {@code specification}, and creates the parents of {@code outputs}. */
  void prepareFiles(AttemptSpecification specification, List<String> outputs)
      throws IOException, InterruptedException {
    TreeWriter writer = new TreeWriter(directory, aliases);
    inputs.writeInputs(specification, writer);
    nestedOutputs = specification.getNestedOutputsList();
    hasOptionalOutputs = specification.getIsRemoteAction();
    for (String output : listRequiredPaths(outputs)) {
      writer.createParents(output);
    }
  }

  WorkflowObserver createObserver() {
    return inputs.createObserver();
  }

  /** Gives other attempts the unchanged inputs that the checked {@code outputs} do not overlap. */
  void releaseUnneededInputs(List<String> outputs) {
    if (hasRealOutputParents) {
      inputs.releaseUnchangedCopies(
          input ->
              outputs.stream()
                      .noneMatch(
                          output ->
                              FileTrees.isWithin(output, input)
                                  || FileTrees.isWithin(input, output))
                  && hasRealParent(input));
    }
  }

  /** Undoes {@link #releaseUnneededInputs}. */
  void restoreInputs() throws IOException, InterruptedException {
    inputs.restoreReleasedCopies();
  }

  /** Precedes the deletion of this directory. Other attempts get its inputs if {@code isUnused}. */
  void releaseInputs(boolean isUnused) {
    inputs.releaseAllCopies(input -> isUnused && hasRealParent(input));
  }

  private boolean hasRealParent(String path) {
    try {
      return isRealDirectory(directory.resolve(path).resolveSibling(""));
    } catch (IOException _) {
      return false;
    }
  }

  /** Successive tasks mostly write to the same few directories, which are worth reusing. */
  static Set<Path> listOutputParents(List<String> outputs) {
    return outputs.stream()
        .limit(MAX_REUSED_PARENT_COUNT)
        .filter(output -> output.length() <= MAX_REUSED_PATH_LENGTH)
        .map(output -> PATH.resolve(output).normalize().resolveSibling(""))
        .filter(parent -> parent.startsWith(PATH))
        .collect(Collectors.toSet());
  }

  private List<String> listRequiredPaths(List<String> outputs) {
    return Stream.concat(outputs.stream(), nestedOutputs.stream()).toList();
  }

  void checkOutputs(List<String> outermostOutputs) throws IOException {
    List<String> outputs = omitAbsentOutputs(listRequiredPaths(outermostOutputs));

    Map<Path, Boolean> isRealByParent = new HashMap<>();
    for (String output : outputs) {
      Path file = directory.resolve(output);
      if (!Files.exists(aliases.shortenPath(file), NOFOLLOW_LINKS)) {
        throw new InvalidTreeException("the command did not create its output \"" + output + "\"");
      }
      // The worker would resolve the link outside the sandbox, where its own files are not hidden.
      Path parent = file.resolveSibling("");
      if (!isRealByParent.containsKey(parent)) {
        isRealByParent.put(parent, isRealDirectory(parent));
      }
      if (!isRealByParent.getOrDefault(parent, false)
          && !parent.toRealPath().startsWith(directory.toRealPath())) {
        throw new InvalidTreeException(
            "output \""
                + output
                + "\" is behind a symbolic link that leaves the working directory");
      }
    }
    hasRealOutputParents = !isRealByParent.containsValue(false);
  }

  /** Returns {@code outputs} unchanged unless they are optional. */
  private List<String> omitAbsentOutputs(List<String> outputs) throws IOException {
    List<String> remaining = new ArrayList<>();
    for (String output : outputs) {
      if (!hasOptionalOutputs
          || Files.exists(aliases.shortenPath(directory.resolve(output)), NOFOLLOW_LINKS)) {
        remaining.add(output);
      }
    }
    return remaining;
  }

  /** Returns whether {@code path} is a directory with no symbolic link on its way from this one. */
  private boolean isRealDirectory(Path path) throws IOException {
    return Files.isDirectory(aliases.shortenPath(path), NOFOLLOW_LINKS)
        && (path.equals(directory) || isRealDirectory(path.resolveSibling("")));
  }

  Optional<ResultSaver.OutputCollector> findOutputs(List<String> outputs, boolean succeeded) {
    return (succeeded || hasOptionalOutputs) && !outputs.isEmpty()
        ? Optional.of(sink -> collectOutputs(outputs, sink))
        : Optional.empty();
  }

  long estimateOutputBytes(List<String> outputs) {
    return outputs.stream().mapToLong(output -> directory.resolve(output).toFile().length()).sum();
  }

  private List<FileEntry> collectOutputs(List<String> outputs, BlobSink sink) throws IOException {
    // An engineer may have changed the files while a breakpoint held the attempt.
    checkOutputs(outputs);
    return new TreeScanner(sink, _ -> true, aliases)
        .scanPaths(directory, omitAbsentOutputs(outputs));
  }
}
