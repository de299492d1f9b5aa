package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.action.LoadingMap;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.ninja.manifest.DyndepParser;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;

/** Finds the dependencies that the dyndep files of one run add. Thread-safe. */
final class DyndepResolver {
  /** The statements of one dyndep file, and for each implicit output its statement's key. */
  private record DyndepFile(
      Map<String, DyndepParser.Dyndeps> statements, Map<String, String> producers) {}

  private final RunFiles files;
  private final LoadingMap<Digest, DyndepFile> parsedFiles = new LoadingMap<>();

  DyndepResolver(RunFiles files) {
    this.files = files;
  }

  /**
   * Returns the producers of the implicit inputs of {@code task} that are not its dependencies yet.
   *
   * @throws InvalidWorkflowException if its dyndep file is missing or malformed, or names a missing
   *     input without a producer
   */
  List<Integer> findMissingDependencies(int task, BuildView view) throws IOException {
    TaskGraph graph = files.getRun().graph();
    TaskPlan plan = graph.getTask(task);
    String path = plan.getEdge().getDyndep();
    DyndepFile file =
        loadFile(path, view)
            .orElseThrow(
                () -> new InvalidWorkflowException("dyndep file \"" + path + "\" does not exist"));
    DyndepParser.Dyndeps dyndeps =
        plan.getOutputsList().stream()
            .map(file.statements()::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow(
                () ->
                    new InvalidWorkflowException(
                        "dyndep file \"%s\" does not mention \"%s\""
                            .formatted(path, plan.getName())));
    Set<Integer> missing = new TreeSet<>();
    List<String> sources = new ArrayList<>();
    for (String input : dyndeps.implicitInputs()) {
      findProducer(input, file, view).ifPresentOrElse(missing::add, () -> sources.add(input));
    }
    missing.remove(task);
    plan.getDependenciesList().forEach(missing::remove);
    if (missing.isEmpty()) {
      checkSourcesExist(sources, plan, view);
    }
    return List.copyOf(missing);
  }

  private void checkSourcesExist(List<String> sources, TaskPlan plan, BuildView view)
      throws IOException {
    for (String source : sources) {
      String path =
          view.resolveLinks(Path.of(files.getBuildDirectory()).resolve(source)).toString();
      if (view.covers(path) && view.findEntry(path).isEmpty()) {
        throw new InvalidWorkflowException(
            "\"%s\", an input of \"%s\" in dyndep file \"%s\", does not exist and no task produces it"
                .formatted(source, plan.getName(), plan.getEdge().getDyndep()));
      }
    }
  }

  /**
   * An input is a declared output, the name of a phony task, or an implicit output in any visible
   * dyndep file.
   */
  private OptionalInt findProducer(String input, DyndepFile ownFile, BuildView view)
      throws IOException {
    TaskGraph graph = files.getRun().graph();
    OptionalInt producer = graph.findProducer(ownFile.producers().getOrDefault(input, input));
    if (producer.isPresent()) {
      return producer;
    }
    if (graph.hasTask(input) && graph.getTask(graph.getTaskIndex(input)).getEdge().getPhony()) {
      return OptionalInt.of(graph.getTaskIndex(input));
    }
    for (String path : graph.listDyndepFiles()) {
      Optional<String> output = loadFile(path, view).map(file -> file.producers().get(input));
      if (output.isPresent()) {
        return graph.findProducer(output.get());
      }
    }
    return OptionalInt.empty();
  }

  private Optional<DyndepFile> loadFile(String path, BuildView view) throws IOException {
    Optional<SavedEntry> saved = view.findFile(Path.of(files.getBuildDirectory()).resolve(path));
    if (saved.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        parsedFiles.getOrLoad(saved.get().entry().getFile(), () -> parseFile(path, saved.get())));
  }

  private DyndepFile parseFile(String path, SavedEntry saved) throws IOException {
    String text = saved.readContent(files.getBundles()).toStringUtf8();
    Map<String, DyndepParser.Dyndeps> statements =
        DyndepParser.parseDyndeps(files.getBuildDirectory(), path, text);
    Map<String, String> producers = new HashMap<>();
    statements.forEach(
        (output, dyndeps) ->
            dyndeps.implicitOutputs().forEach(implicit -> producers.put(implicit, output)));
    return new DyndepFile(statements, producers);
  }
}
