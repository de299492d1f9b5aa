package dev.freezeframe.workflow;

import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.TaskPlan;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Resolves the task IDs and input paths of task definitions to task indexes and source paths. */
final class TaskLinker {
  /**
   * A task whose plan lacks only its sources.
   *
   * @param namedSourcePaths the inputs as the workflow file lists them
   * @param sourcePaths the same without nested paths, and with the root replaced by its entries
   */
  record LinkedTask(TaskPlan plan, Set<String> namedSourcePaths, List<String> sourcePaths) {}

  /** The limit of Linux. */
  private static final int MAX_FOLLOWED_LINK_COUNT = 40;

  private final FieldReader reader;
  private final List<TaskDefinition> definitions;
  private final Map<String, Integer> indexesByName;
  private final OutputIndex outputs;
  private final SourceDirectory sourceDirectory;

  TaskLinker(FieldReader reader, Path directory, List<TaskDefinition> definitions) {
    this.reader = reader;
    this.definitions = definitions;
    indexesByName = HashMap.newHashMap(definitions.size());
    for (int index = 0; index < definitions.size(); index++) {
      indexesByName.put(definitions.get(index).plan().getName(), index);
    }
    outputs = new OutputIndex(definitions.stream().map(TaskDefinition::plan).toList());
    sourceDirectory = new SourceDirectory(directory, outputs.getPaths());
  }

  /** Thread-safe. */
  LinkedTask linkTask(int index) {
    TaskDefinition task = definitions.get(index);
    Set<String> artifactPaths = new LinkedHashSet<>();
    Map<String, Node.Scalar> sources = new LinkedHashMap<>();
    for (Node.Scalar input : task.inputs()) {
      String path = reader.readPath(input);
      if (outputs.findProducer(path).isPresent()) {
        artifactPaths.add(path);
      } else {
        sources.put(path, input);
      }
    }
    sources.forEach((path, input) -> checkSource(index, path, input, artifactPaths));
    sources.forEach((path, input) -> checkLinks(index, path, input, sources.keySet()));

    TaskPlan.Builder plan = task.plan().toBuilder();
    Set<Integer> dependencies = resolveNames(index, "needs", task.needs());
    plan.addAllNeeds(dependencies);
    for (String path : WorkflowPaths.removeNested(artifactPaths)) {
      int producer = outputs.findProducer(path).orElseThrow();
      plan.addArtifactInputs(ArtifactInput.newBuilder().setProducer(producer).setPath(path));
      dependencies.add(producer);
    }
    plan.addAllDependencies(dependencies)
        .addAllReceivers(resolveNames(index, "sends_to", task.sendsTo()));
    List<String> sourcePaths =
        sources.containsKey(WorkflowPaths.ROOT)
            ? sourceDirectory.listChildren()
            : WorkflowPaths.removeNested(sources.keySet());
    return new LinkedTask(plan.build(), Set.copyOf(sources.keySet()), sourcePaths);
  }

  private void checkSource(int index, String path, Node.Scalar input, Set<String> artifactPaths) {
    if (!sourceDirectory.containsPath(path)) {
      throw createError(index, input, describeMissingInput(path));
    }
    // The task would read an old copy of the output instead of the one that this run produces.
    for (String output : sourceDirectory.listExistingOutputs(path)) {
      if (outputs.findProducer(output).orElseThrow() != index && !artifactPaths.contains(output)) {
        throw createError(
            index,
            input,
            "input directory %s contains an old copy of %s; delete the copy, or list that output in inputs too"
                .formatted(Diagnostics.quoteValue(path), describeOutput(output)));
      }
    }
  }

  /**
   * An input inside another one is uploaded only as a part of that, whose links stay links. Each
   * link on its way must therefore lead to a path that the task has too.
   */
  private void checkLinks(int index, String path, Node.Scalar input, Set<String> sources) {
    String current = path;
    for (int linkCount = 0; linkCount < MAX_FOLLOWED_LINK_COUNT; linkCount++) {
      Optional<String> link = findUploadedLinkAbove(current, sources);
      if (link.isEmpty()) {
        return;
      }
      current =
          FileTrees.canonicalizePath(
              Path.of(link.get())
                      .resolveSibling(sourceDirectory.findLinkTarget(link.get()).orElseThrow())
                  + current.substring(link.get().length()));
      if (current.startsWith("/") || current.startsWith("../") || !isUploaded(current, sources)) {
        throw createError(
            index,
            input,
            "input %s is behind the symbolic link %s, which is uploaded as a link, and its target %s is no input; list the target by a relative path, or do not list the link or a directory above it"
                .formatted(
                    Diagnostics.quoteValue(path),
                    Diagnostics.quoteValue(link.get()),
                    Diagnostics.quoteValue(current)));
      }
    }
  }

  /** Returns the outermost one. */
  private Optional<String> findUploadedLinkAbove(String path, Set<String> sources) {
    for (int end = path.indexOf('/'); end > 0; end = path.indexOf('/', end + 1)) {
      String ancestor = path.substring(0, end);
      if (isUploaded(ancestor, sources) && sourceDirectory.findLinkTarget(ancestor).isPresent()) {
        return Optional.of(ancestor);
      }
    }
    return Optional.empty();
  }

  private static boolean isUploaded(String path, Set<String> sources) {
    return sources.contains(WorkflowPaths.ROOT)
        || WorkflowPaths.findEnclosing(path, sources).isPresent();
  }

  private String describeMissingInput(String path) {
    String cause =
        "missing input %s: it is no task's output, and no such file is beside the workflow file"
            .formatted(Diagnostics.quoteValue(path));
    List<String> nestedOutputs = sourceDirectory.listOutputs(path);
    if (!nestedOutputs.isEmpty()) {
      return cause
          + "; list the outputs inside it, such as "
          + describeOutput(nestedOutputs.getFirst());
    }
    return path.contains("*") ? cause + "; patterns are not expanded, so list a directory" : cause;
  }

  private String describeOutput(String output) {
    return "output %s of task %s"
        .formatted(
            Diagnostics.quoteValue(output), quoteName(outputs.findProducer(output).orElseThrow()));
  }

  private Set<Integer> resolveNames(int index, String key, List<Node.Scalar> names) {
    Set<Integer> indexes = new LinkedHashSet<>();
    for (Node.Scalar name : names) {
      Integer target = indexesByName.get(name.text());
      if (target == null) {
        throw createError(
            index, name, "unknown task " + Diagnostics.quoteValue(name.text()) + " in " + key);
      }
      indexes.add(target);
    }
    return indexes;
  }

  private InvalidWorkflowException createError(int index, Node item, String cause) {
    return reader.createError(item.line(), "task " + quoteName(index) + ": " + cause);
  }

  private String quoteName(int index) {
    return Diagnostics.quoteValue(definitions.get(index).plan().getName());
  }
}
