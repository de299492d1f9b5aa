package dev.freezeframe.dap;

import static dev.freezeframe.dap.VariableReferences.createLeaf;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import dev.freezeframe.client.session.TaskInspector;
import dev.freezeframe.client.text.InspectionText;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.client.text.Units;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.eclipse.lsp4j.debug.Scope;
import org.eclipse.lsp4j.debug.ScopesResponse;
import org.eclipse.lsp4j.debug.Variable;

/** Presents a task's part of the cut as the scopes of its frame. */
final class TaskScopes {
  private static final int GROUP_SIZE = 200;
  private static final String COMMAND_VARIABLE = "command";

  private final TaskInspector inspector;
  private final ChannelVariables channels;
  private final VariableReferences references;
  private final StagedChanges stagedChanges;

  TaskScopes(
      FreezeframeClient client,
      String run,
      VariableReferences references,
      StagedChanges stagedChanges) {
    this.inspector = new TaskInspector(client, run);
    this.channels =
        new ChannelVariables(new InspectionClient(client.getConnection()), run, references);
    this.references = references;
    this.stagedChanges = stagedChanges;
  }

  ScopesResponse listScopes(String taskId) {
    TaskInspection task = inspector.inspectTask(taskId);
    Scope backtrace =
        createScope(
            "Backtrace",
            references.registerReference(() -> listLines(inspector.formatBacktrace(taskId))));
    backtrace.setExpensive(true);
    ScopesResponse response = new ScopesResponse();
    response.setScopes(
        new Scope[] {
          createScope(
              "Task",
              references.registerReference(
                  () -> listProperties(task), (name, value) -> setProperty(taskId, name, value))),
          createScope(
              "Variables",
              references.registerReference(
                  () ->
                      listFields(new TreeMap<>(TaskInspector.requireVariables(task)).entrySet()))),
          createScope(
              "Environment",
              references.registerReference(
                  () -> listEnvironment(task),
                  (name, value) -> stagedChanges.stageVariable(taskId, name, value))),
          createScope("Inputs", references.registerReference(() -> listHandles(task.inputs()))),
          createScope("Outputs", references.registerReference(() -> listHandles(task.outputs()))),
          createScope(
              "Channels", references.registerReference(() -> channels.listChannels(taskId))),
          createScope("Processes", references.registerReference(() -> listProcesses(task))),
          createScope(
              "Log",
              references.registerReference(
                  () -> listLines(inspector.readLogTail(taskId, OptionalInt.empty())))),
          backtrace
        });
    return response;
  }

  private static Scope createScope(String name, int reference) {
    Scope scope = new Scope();
    scope.setName(name);
    scope.setVariablesReference(reference);
    return scope;
  }

  private List<Variable> listProperties(TaskInspection task) {
    return List.of(
        createLeaf(
            "state",
            StatusText.formatWords(task.state())
                + (task.complete() ? "" : " (its worker did not answer)")),
        createLeaf("attempt", task.attempt()),
        createLeaf("worker", task.worker()),
        createLeaf("epoch", task.epoch()),
        createLeaf(COMMAND_VARIABLE, task.command()),
        createLeaf("waiting in", String.join(", ", task.waitingCalls())),
        createLeaf("staged for restart", stagedChanges.formatChanges(task.task())));
  }

  private void setProperty(String task, String name, String value) {
    if (!name.equals(COMMAND_VARIABLE)) {
      throw VariableReferences.createReadOnlyError(name);
    }
    stagedChanges.stageCommand(task, value);
  }

  private static List<Variable> listEnvironment(TaskInspection task) {
    return task.env().keySet().stream()
        .sorted()
        .map(name -> createLeaf(name, task.env().get(name)))
        .toList();
  }

  private static List<Variable> listProcesses(TaskInspection task) {
    return task.processes().stream()
        .map(
            process ->
                createLeaf(Integer.toString(process.pid()), InspectionText.formatProcess(process)))
        .toList();
  }

  private static List<Variable> listLines(List<String> lines) {
    return IntStream.range(0, lines.size())
        .mapToObj(index -> createLeaf(Integer.toString(index + 1), lines.get(index)))
        .toList();
  }

  /** A link can have 17,000 inputs, so a long list is split into groups. */
  private List<Variable> listHandles(List<TaskInspection.Handle> handles) {
    if (handles.size() <= GROUP_SIZE) {
      return handles.stream()
          .map(handle -> createLeaf(handle.path(), InspectionText.formatHandle(handle)))
          .toList();
    }
    List<Variable> groups = new ArrayList<>();
    for (int start = 0; start < handles.size(); start += GROUP_SIZE) {
      List<TaskInspection.Handle> group =
          handles.subList(start, Math.min(start + GROUP_SIZE, handles.size()));
      String name = group.getFirst().path() + " to " + group.getLast().path();
      groups.add(
          references.createParent(
              name, Units.formatCount(group.size(), "path"), () -> listHandles(group)));
    }
    return groups;
  }

  private List<Variable> listFields(Set<Map.Entry<String, JsonNode>> fields) {
    return fields.stream()
        .map(field -> createJsonVariable(field.getKey(), field.getValue()))
        .toList();
  }

  private List<Variable> listElements(JsonNode array) {
    return IntStream.range(0, array.size())
        .mapToObj(index -> createJsonVariable(Integer.toString(index), array.get(index)))
        .toList();
  }

  private Variable createJsonVariable(String name, JsonNode value) {
    if (value.isEmpty()) {
      return createLeaf(name, value);
    }
    return value.isArray()
        ? references.createParent(
            name, Units.formatCount(value.size(), "element"), () -> listElements(value))
        : references.createParent(
            name, Units.formatCount(value.size(), "field"), () -> listFields(value.properties()));
  }
}
