package dev.freezeframe.ninja.result;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.action.PathResolver;
import dev.freezeframe.action.UnknownAnswerException;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.plan.DyndepFiles;
import dev.freezeframe.ninja.plan.RecipeHashes;
import dev.freezeframe.ninja.scan.BuildView;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the edges of a run that {@code ninja} would have run too, because an output is missing, or
 * the command or a declared input has changed. It omits an edge if that is not certain.
 *
 * @param history as it was before the run
 */
record DeclaredChanges(
    BuildGraph graph,
    DyndepFiles dyndepFiles,
    BuildHistory history,
    BuildView submitted,
    FileDigests digests) {
  /** Returns task names. Each of {@code results} must follow its dependencies. */
  Set<String> findChangedEdges(List<StagedResult> results) throws IOException {
    Set<String> names = new HashSet<>();
    Set<String> remadePaths = new HashSet<>();
    for (StagedResult staged : results) {
      String name = staged.result().getTaskName();
      if (!graph.isGenerated(name)) {
        // A test runs whenever it is requested.
        names.add(name);
      } else if (!staged.result().getSkipped()) {
        BuildEdge edge = dyndepFiles.completeEdge(graph.findProducer(name).orElseThrow());
        if (hasChanged(edge, staged, remadePaths)) {
          names.add(name);
          remadePaths.addAll(edge.hasRestat() ? listTouchedPaths(staged) : edge.outputs());
        }
      }
    }
    return names;
  }

  /**
   * Records that an execution of {@code edge} has left no result. It may have deleted the outputs,
   * so the record keeps their time in {@code submitted}.
   */
  static void markFailed(
      EdgeRecord.Builder record, BuildGraph graph, BuildEdge edge, FileView submitted)
      throws IOException {
    if (record.getFailed()) {
      return;
    }
    long timeNanos = Long.MAX_VALUE;
    for (String output : edge.outputs()) {
      timeNanos =
          Math.min(
              timeNanos,
              findDeclared(graph, submitted, output).map(FileEntry::getModifiedTimeNs).orElse(0L));
    }
    record.setFailed(true).setOutputTimeNs(timeNanos);
  }

  /** Returns what the declared {@code path} leads to in the submitted files or on this host. */
  Optional<FileEntry> findSubmitted(String path) throws IOException {
    return findDeclared(graph, submitted, path);
  }

  private static Optional<FileEntry> findDeclared(BuildGraph graph, FileView files, String path)
      throws IOException {
    try {
      return files.findEntry(
          PathResolver.tracePath(files, graph.getBuildDirectory().resolve(path)).getLast());
    } catch (UnknownAnswerException _) {
      return Optional.empty();
    }
  }

  private boolean hasChanged(BuildEdge edge, StagedResult staged, Set<String> remadePaths)
      throws IOException {
    EdgeRecord record = history.findRecord(edge.getName()).orElse(EdgeRecord.getDefaultInstance());
    // An execution that ninja would not have started may have deleted the outputs before it failed.
    boolean hasFailedAfterSuccess =
        record.getFailed()
            && !record.getRecipeHash().isEmpty()
            && record.getMissingOutputsCount() == 0;
    long outputTimeNanos = Long.MAX_VALUE;
    for (String output : edge.outputs()) {
      Optional<FileEntry> entry = findSubmitted(output);
      if (entry.isEmpty() && !hasFailedAfterSuccess) {
        return true;
      }
      outputTimeNanos =
          Math.min(
              outputTimeNanos,
              entry.map(FileEntry::getModifiedTimeNs).orElse(record.getOutputTimeNs()));
    }
    if (hasOtherCommand(edge, staged, record)) {
      return true;
    }
    return hasChangedInput(edge, staged, remadePaths, outputTimeNanos);
  }

  /**
   * Returns whether a declared input of the task has changed after {@code timeNanos}, and to
   * another content than its record has.
   */
  boolean hasChangedInput(StagedResult staged, long timeNanos) throws IOException {
    BuildEdge edge = graph.findProducer(staged.result().getTaskName()).orElseThrow();
    return hasChangedInput(dyndepFiles.completeEdge(edge), staged, Set.of(), timeNanos);
  }

  private boolean hasChangedInput(
      BuildEdge edge, StagedResult staged, Set<String> remadePaths, long outputTimeNanos)
      throws IOException {
    EdgeRecord record = history.findRecord(edge.getName()).orElse(EdgeRecord.getDefaultInstance());
    List<Observation> observations =
        record.hasObservations() ? history.listObservations(record) : List.of();
    Set<Observation> recorded = new HashSet<>(observations);
    Set<String> visited = new HashSet<>();
    Deque<String> pending = new ArrayDeque<>(edge.inputs());
    pending.addAll(staged.depfileInputs());
    while (!pending.isEmpty()) {
      String input = pending.remove();
      if (!visited.add(input)) {
        continue;
      }
      Optional<BuildEdge> alias = graph.findProducer(input).filter(BuildEdge::isPhony);
      alias.ifPresent(phony -> pending.addAll(phony.inputs()));
      Optional<FileEntry> entry = findSubmitted(input);
      // A newer input with the recorded content may be left from a build that skipped the edge.
      if (remadePaths.contains(input)
          || (entry.isEmpty()
              ? alias.filter(phony -> phony.listPrerequisites().isEmpty()).isPresent()
              : entry.get().getModifiedTimeNs() > outputTimeNanos
                  && !digests.hasAdvancedTime(entry.get())
                  && !hasRecordedContent(entry.get(), record, recorded))) {
        return true;
      }
    }
    return false;
  }

  /** The edge's own files in a directory, and so its listing, tell nothing about that input. */
  private boolean hasRecordedContent(FileEntry input, EdgeRecord record, Set<Observation> recorded)
      throws IOException {
    String path = input.getPath();
    if (!input.hasDirectory()) {
      return recorded.contains(Observations.observePath(submitted, path, Observation.Kind.ENTRY));
    }
    Set<String> ownPaths = Set.copyOf(record.getSourceTreeOutputsList());
    List<Observation> fileReads =
        recorded.stream()
            .filter(read -> read.getType() != Observation.Type.DIRECTORY)
            .filter(read -> read.getType() != Observation.Type.ABSENT)
            .filter(read -> Path.of(read.getPath()).startsWith(path))
            .filter(read -> !graph.isGenerated(graph.unifyPath(read.getPath())))
            .filter(read -> !ResultRecorder.isWithinAny(read.getPath(), ownPaths))
            .toList();
    return record.hasObservations() && Observations.findDifference(fileReads, submitted).isEmpty();
  }

  private static boolean hasOtherCommand(BuildEdge edge, StagedResult staged, EdgeRecord record) {
    // A record of an earlier release has no such hash.
    return record.getCommandHash() != 0
        && !record.getRecipeHash().equals(staged.result().getEdge().getRecipeHash())
        && record.getCommandHash() != RecipeHashes.computeCommandHash(edge);
  }

  private List<String> listTouchedPaths(StagedResult staged) {
    return staged.result().getOutputsList().stream()
        .map(output -> graph.unifyPath(output.getPath()))
        .toList();
  }
}
