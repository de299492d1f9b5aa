package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.Difference;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.ObservationReader;
import dev.freezeframe.action.ObservationTables;
import dev.freezeframe.action.Observations;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.ObservationSubset;
import dev.freezeframe.protocol.ObservationTable;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskState;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The views and observations of one run's tasks. It keeps what it has read and indexed from one
 * state of the run to the next. Its methods may run concurrently, but not with {@link #update}.
 */
public final class RunFiles {
  private final BuildWorkspace workspace;
  private final TreeView submitted;
  private final OutputIndex outputs;
  private final ObservationReader observationReader = new ObservationReader();
  private final List<AttemptResult> indexedResults = new ArrayList<>();

  /** The tables of an earlier build, each of which has the observations of many tasks. */
  private final Map<Digest, ObservationTable> sharedTables = new HashMap<>();

  private RunView run;
  private BundleReader bundles;
  private AncestorFinder ancestors;

  public RunFiles(RunView run, BundleReader bundles) {
    this.run = run;
    this.bundles = bundles;
    this.workspace = run.graph().getPlan().getSettings().getWorkspace();
    this.submitted = new TreeView(workspace.getRootsList(), this::copySubmittedBlob);
    this.outputs = new OutputIndex(workspace.getBuildDirectory());
    this.ancestors = new AncestorFinder(run.graph());
    update(run, bundles);
  }

  /** Moves on to a later state of the same run. */
  public void update(RunView laterRun, BundleReader laterBundles) {
    run = laterRun;
    bundles = laterBundles;
    if (!ancestors.isFor(run.graph())) {
      ancestors = new AncestorFinder(run.graph());
    }
    if (run.graph().hasSharedWorkspace()) {
      outputs.setChanges(OutputIndex.RESTART, SavedEntry.listOverrides(run.header()));
      for (int task = 0; task < run.tasks().size(); task++) {
        indexResult(task);
      }
    }
  }

  /** Returns the changes that a succeeded task of a Ninja build passes on to its descendants. */
  public static Stream<SavedEntry> listChanges(RunView run, int task) {
    EdgePlan edge = run.graph().getTask(task).getEdge();
    SavedBundle saved = run.tasks().get(task).getCurrent().getResult().getSaved();
    return saved.getBundle().getEntriesList().stream()
        .filter(entry -> !edge.getDiscardsDepfile() || !entry.getPath().equals(edge.getDepfile()))
        .map(entry -> SavedEntry.of(entry, saved));
  }

  RunView getRun() {
    return run;
  }

  BundleReader getBundles() {
    return bundles;
  }

  ObservationReader getObservationReader() {
    return observationReader;
  }

  String getBuildDirectory() {
    return workspace.getBuildDirectory();
  }

  /** All dependencies of {@code task} must have succeeded. */
  FileView createView(int task) {
    return run.graph().hasSharedWorkspace()
        ? createBuildView(task)
        : new PrivateInputs(run, task, bundles);
  }

  BuildView createBuildView(int task) {
    return createBuildView(ancestors.findAncestors(task)::get);
  }

  /** Returns the files of a task without ancestors. */
  BuildView createSourceView() {
    return createBuildView(_ -> false);
  }

  /** Returns the first observation of a succeeded {@code result} that {@code view} contradicts. */
  Optional<Difference> findDifference(AttemptResult result, FileView view) throws IOException {
    return Observations.findDifference(loadObservations(result), view);
  }

  /**
   * Returns an output of {@code result} at whose path {@code view} has a link, a directory or a
   * file with another mode. A command that truncates a file does not observe it, but is affected by
   * those.
   */
  Optional<String> findIncompatibleOutput(AttemptResult result, FileView view) throws IOException {
    for (FileEntry output : result.getSaved().getBundle().getEntriesList()) {
      String path = Path.of(getBuildDirectory()).resolve(output.getPath()).normalize().toString();
      if (output.hasFile()
          && view.findEntry(path)
              .filter(
                  existing ->
                      !existing.hasFile()
                          || existing.getExecutable() != output.getExecutable()
                          || existing.getMode() != output.getMode())
              .isPresent()) {
        return Optional.of(path);
      }
    }
    return Optional.empty();
  }

  /**
   * Returns an output of {@code result} to which an ancestor has added a hard link in {@code view}.
   * A write would change the other names too, and no observation records them.
   */
  Optional<String> findLinkedOutput(AttemptResult result, FileView view) throws IOException {
    if (!run.graph().hasSharedWorkspace()) {
      return Optional.empty();
    }
    for (FileEntry output : result.getSaved().getBundle().getEntriesList()) {
      String path = Path.of(getBuildDirectory()).resolve(output.getPath()).normalize().toString();
      long linkId = output.hasFile() ? findHardLinkId(view, path) : 0;
      if (linkId != 0 && linkId != findHardLinkId(submitted, path)) {
        return Optional.of(path);
      }
    }
    return Optional.empty();
  }

  /**
   * Returns a directory whose mode {@code result} has only kept, and that has another in {@code
   * view}.
   */
  Optional<String> findDirectoryWithOtherMode(AttemptResult result, FileView view)
      throws IOException {
    if (!run.graph().hasSharedWorkspace()) {
      return Optional.empty();
    }
    for (FileEntry output : result.getSaved().getBundle().getEntriesList()) {
      if (output.hasDirectory() && !output.getCreated() && output.hasMode()) {
        String path = Path.of(getBuildDirectory()).resolve(output.getPath()).normalize().toString();
        if (view.findEntry(path).filter(found -> found.getMode() == output.getMode()).isEmpty()) {
          return Optional.of(path);
        }
      }
    }
    return Optional.empty();
  }

  private static long findHardLinkId(FileView view, String path) throws IOException {
    return view.findEntry(path).map(FileEntry::getHardLinkId).orElse(0L);
  }

  List<Observation> loadObservations(AttemptResult result) throws IOException {
    ObservationSet set = result.getObservations();
    return result.getSkipped() && set.hasBlob()
        ? ObservationTables.selectObservations(
            loadSharedTable(set.getBlob()), set.getSelectionIndex())
        : observationReader.loadObservations(set, bundles.openBundle(result.getSaved()));
  }

  /** Returns what the edges without a task have observed. */
  List<Observation> loadOmittedObservations() throws IOException {
    List<Observation> observations = new ArrayList<>();
    for (ObservationSubset subset :
        run.graph().getPlan().getSettings().getOmittedObservationsList()) {
      ObservationTable table = loadSharedTable(subset.getTable());
      BitSet.valueOf(subset.getIndexes().asReadOnlyByteBuffer()).stream()
          .filter(index -> index < table.getObservationsCount())
          .forEach(index -> observations.add(table.getObservations(index)));
    }
    return observations;
  }

  private synchronized ObservationTable loadSharedTable(Digest blob) throws IOException {
    ObservationTable table = sharedTables.get(blob);
    if (table == null) {
      table = bundles.readSharedTable(getSubmittedBundle(), blob);
      sharedTables.put(blob, table);
    }
    return table;
  }

  private BuildView createBuildView(IntPredicate isAncestor) {
    return new BuildView(submitted, getSubmittedBundle(), outputs, run.graph(), isAncestor);
  }

  private SavedBundle getSubmittedBundle() {
    return run.header().getSourceBundlesList().stream()
        .findFirst()
        .orElse(SavedBundle.getDefaultInstance());
  }

  private void copySubmittedBlob(Digest digest, OutputStream output) throws IOException {
    bundles.openBundle(getSubmittedBundle()).copyBlob(digest, output);
  }

  private void indexResult(int task) {
    if (task == indexedResults.size()) {
      indexedResults.add(AttemptResult.getDefaultInstance());
    }
    TaskState state = run.tasks().get(task);
    boolean succeeded = state.getPhase() == TaskState.Phase.SUCCEEDED;
    AttemptResult result =
        succeeded ? state.getCurrent().getResult() : AttemptResult.getDefaultInstance();
    if (!result.equals(indexedResults.set(task, result))) {
      outputs.setChanges(task + 1, succeeded ? listChanges(run, task).toList() : List.of());
    }
  }
}
