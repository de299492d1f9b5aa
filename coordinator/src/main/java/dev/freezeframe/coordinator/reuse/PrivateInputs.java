package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.action.UnknownAnswerException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.workflow.WorkflowPaths;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The files in a task's private directory: those declared inputs that are in no shared root. */
public final class PrivateInputs implements FileView {
  private final Map<String, SavedEntry> inputsByPath = new LinkedHashMap<>();
  private final BundleReader bundles;

  PrivateInputs(RunView run, int task, BundleReader bundles) {
    listInputs(run, task).forEach(input -> inputsByPath.put(input.path(), input));
    this.bundles = bundles;
  }

  /**
   * Returns the inputs in the order in which they are written. All dependencies of {@code task}
   * must have succeeded, or be among its uncommitted inputs.
   */
  public static List<SavedEntry> listInputs(RunView run, int task) {
    TaskPlan plan = run.graph().getPrivateInputs(task);
    List<SavedEntry> inputs = listSources(run, plan);
    var artifacts = new ArtifactIndex(run, task);
    for (ArtifactInput input : plan.getArtifactInputsList()) {
      inputs.add(
          artifacts
              .findArtifact(input)
              .orElseThrow(
                  () ->
                      new IllegalStateException(
                          "task " + input.getProducer() + " has no output " + input.getPath())));
    }
    return inputs;
  }

  /**
   * Returns the sources of {@code plan} with their replacements, each after those that enclose it.
   */
  static List<SavedEntry> listSources(RunView run, TaskPlan plan) {
    Map<String, SavedEntry> sourcesByPath = new TreeMap<>();
    for (FileEntry source : plan.getSourcesList()) {
      String bundleId = plan.getSourceBundleIdsOrDefault(source.getPath(), "");
      SavedBundle saved = run.getSourceBundle(bundleId);
      sourcesByPath.put(source.getPath(), SavedEntry.of(source, saved));
    }
    for (SavedEntry override : SavedEntry.listOverrides(run.header())) {
      if (WorkflowPaths.findEnclosing(override.path(), sourcesByPath.keySet()).isPresent()) {
        sourcesByPath.put(override.path(), override);
      }
    }
    return new ArrayList<>(sourcesByPath.values());
  }

  /** Returns whether {@code path} is one of the task's sources or lies inside one. */
  static boolean readsSource(TaskPlan plan, String path) {
    return plan.getSourcesList().stream()
        .anyMatch(source -> FileTrees.isWithin(path, source.getPath()));
  }

  /** An absolute path belongs to the worker's machine. */
  @Override
  public boolean covers(String path) {
    return !path.startsWith("/");
  }

  @Override
  public Optional<FileEntry> findEntry(String path) throws IOException {
    SavedEntry input = inputsByPath.get(path);
    return input == null
        ? Optional.empty()
        : new TreeView(List.of(input.entry()), bundles.openBundle(input.saved())).findEntry(path);
  }

  @Override
  public List<FileEntry> listEntries(String directory) throws IOException {
    throw new UnknownAnswerException("an input of a workflow task is observed as a whole");
  }

  @Override
  public Set<String> listRequiredPaths() {
    return inputsByPath.keySet();
  }
}
