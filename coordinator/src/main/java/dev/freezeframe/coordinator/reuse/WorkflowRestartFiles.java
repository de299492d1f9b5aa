package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.TreeView;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.workflow.WorkflowPaths;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** In a workflow, the declared inputs say exactly which tasks read a file. */
record WorkflowRestartFiles(RunView run, BundleReader bundles) implements RestartFiles {
  @Override
  public String locateSource(String path) {

    // The task of such a source is no reader of the path, so it would keep the old file.
    Optional<FileEntry> inner =
        listSources().filter(source -> source.getPath().startsWith(path + "/")).findFirst();
    if (inner.isPresent()) {
      throw ApiException.createInvalidRequest(
          "\"%s\" is a directory; replace a file in it, such as \"%s\""
              .formatted(path, inner.get().getPath()));
    }
    return path;
  }

  @Override
  public List<Integer> findReaders(SavedBundle replacements, AddedInputs added) {
    Set<Integer> readers = new LinkedHashSet<>();
    for (FileEntry source : replacements.getBundle().getEntriesList()) {
      List<Integer> sourceReaders =
          IntStream.range(0, run.tasks().size())
              .filter(
                  task -> PrivateInputs.readsSource(run.graph().getTask(task), source.getPath()))
              .boxed()
              .toList();
      if (sourceReaders.isEmpty() && !added.getSourcesList().contains(source)) {
        throw ApiException.createInvalidRequest(
            "no task of the run has the source \"" + source.getPath() + "\"");
      }
      readers.addAll(sourceReaders);
    }
    return List.copyOf(readers);
  }

  @Override
  public AddedInputs resolveSource(int task, String givenPath, List<FileEntry> replacements)
      throws IOException {
    String path = unifyPath(givenPath);

    if (PrivateInputs.readsSource(run.graph().getTask(task), path)) {
      return AddedInputs.getDefaultInstance();
    }
    List<FileEntry> sources =
        Stream.concat(replacements.stream(), run.header().getSourceOverridesList().stream())
            .filter(source -> FileTrees.isWithin(source.getPath(), path))
            .toList();
    Optional<FileEntry> submitted = findSubmittedSource(path);
    if (submitted.isEmpty() && sources.isEmpty()) {
      throw RestartFiles.createInputRefusal(path);
    }
    return AddedInputs.newBuilder().addAllSources(submitted.map(List::of).orElse(sources)).build();
  }

  /** A workflow's commands often name scratch files, which must not turn into inputs. */
  @Override
  public AddedInputs findNamedOutputs(int task, String command) {
    return AddedInputs.getDefaultInstance();
  }

  private Optional<FileEntry> findSubmittedSource(String path) throws IOException {
    List<FileEntry> enclosing =
        listSources().filter(source -> FileTrees.isWithin(path, source.getPath())).toList();
    return enclosing.isEmpty()
        ? Optional.empty()
        : new TreeView(enclosing, bundles.openBundle(run.header().getSourceBundles(0)))
            .findEntry(path)
            .filter(entry -> entry.getPath().equals(path));
  }

  private Stream<FileEntry> listSources() {
    return run.graph().getPlan().getTasksList().stream()
        .flatMap(plan -> plan.getSourcesList().stream());
  }

  @Override
  public OptionalInt findProducer(String path) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      OptionalInt producer = run.graph().findProducer(path.substring(0, end));
      if (producer.isPresent()) {
        return producer;
      }
    }
    return OptionalInt.empty();
  }

  @Override
  public String unifyPath(String path) {
    try {
      return WorkflowPaths.normalizePath(path);
    } catch (IllegalArgumentException e) {
      throw ApiException.createInvalidRequest(String.valueOf(e.getMessage()));
    }
  }
}
