package dev.freezeframe.dap;

import static java.util.Objects.requireNonNullElse;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.breakpoint.BreakpointResult;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.CommandText;
import dev.freezeframe.workflow.TaskOutline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.eclipse.lsp4j.debug.Breakpoint;
import org.eclipse.lsp4j.debug.ExceptionBreakpointsFilter;
import org.eclipse.lsp4j.debug.FunctionBreakpoint;
import org.eclipse.lsp4j.debug.SetBreakpointsArguments;
import org.eclipse.lsp4j.debug.SetBreakpointsResponse;
import org.eclipse.lsp4j.debug.SetExceptionBreakpointsArguments;
import org.eclipse.lsp4j.debug.SetExceptionBreakpointsResponse;
import org.eclipse.lsp4j.debug.SetFunctionBreakpointsArguments;
import org.eclipse.lsp4j.debug.SetFunctionBreakpointsResponse;
import org.eclipse.lsp4j.debug.SourceBreakpoint;
import org.jspecify.annotations.Nullable;

/** Keeps the run's breakpoints equal to the editor's, and leaves those of other windows alone. */
final class EditorBreakpoints {
  /** These are also the IDs of the exception filters. */
  static final List<String> EXCEPTION_LOCATIONS = List.of("failure", "timeout");

  private static final String DEFAULT_LOCATION = "before";

  private enum Kind {
    LINE,
    FUNCTION,
    EXCEPTION
  }

  private record Specification(String glob, String location, @Nullable String condition) {}

  private final FreezeframeClient client;
  private final String run;
  private final WorkflowSource source;
  private final boolean enabled;
  private final Map<Kind, Map<Specification, BreakpointResult>> installedByKind = new HashMap<>();

  /** The requests that may have taken effect. Repeating one returns its breakpoint's ID. */
  private final Map<Kind, Map<Specification, BreakpointRequest>> unansweredByKind = new HashMap<>();

  EditorBreakpoints(FreezeframeClient client, String run, WorkflowSource source, boolean enabled) {
    this.client = client;
    this.run = run;
    this.source = source;
    this.enabled = enabled;
  }

  static ExceptionBreakpointsFilter[] createExceptionFilters() {
    return EXCEPTION_LOCATIONS.stream()
        .map(EditorBreakpoints::createFilter)
        .toArray(ExceptionBreakpointsFilter[]::new);
  }

  SetBreakpointsResponse setLineBreakpoints(SetBreakpointsArguments arguments) {
    boolean inWorkflow = source.isWorkflowFile(arguments.getSource());
    Set<Specification> retained = new HashSet<>();
    List<Breakpoint> results = new ArrayList<>();
    for (SourceBreakpoint requested :
        requireNonNullElse(arguments.getBreakpoints(), new SourceBreakpoint[0])) {
      Optional<TaskOutline> task =
          inWorkflow ? source.findTaskAtLine(requested.getLine()) : Optional.empty();
      if (task.isEmpty()) {
        results.add(createUnverified("This line is not in a task of the session's workflow file."));
        continue;
      }
      Specification specification = specifyTask(task.get().task(), requested.getCondition());
      retained.add(specification);
      results.add(installBreakpoint(Kind.LINE, specification));
      results.getLast().setLine(source.getEditorLine(task.get()));
    }
    if (inWorkflow) {
      deleteOthers(Kind.LINE, retained);
    }
    SetBreakpointsResponse response = new SetBreakpointsResponse();
    response.setBreakpoints(results.toArray(Breakpoint[]::new));
    return response;
  }

  /** A function's name is {@code GLOB} or {@code GLOB --at LOCATION}. */
  SetFunctionBreakpointsResponse setFunctionBreakpoints(SetFunctionBreakpointsArguments arguments) {
    List<Specification> specifications = new ArrayList<>();
    for (FunctionBreakpoint requested : arguments.getBreakpoints()) {
      String[] parts = requested.getName().split("\\s+--at\\s+", 2);
      specifications.add(
          new Specification(
              parts[0], parts.length > 1 ? parts[1] : DEFAULT_LOCATION, requested.getCondition()));
    }
    SetFunctionBreakpointsResponse response = new SetFunctionBreakpointsResponse();
    response.setBreakpoints(replaceAll(Kind.FUNCTION, specifications));
    return response;
  }

  SetExceptionBreakpointsResponse setExceptionBreakpoints(
      SetExceptionBreakpointsArguments arguments) {
    SetExceptionBreakpointsResponse response = new SetExceptionBreakpointsResponse();
    response.setBreakpoints(
        replaceAll(
            Kind.EXCEPTION,
            Arrays.stream(arguments.getFilters())
                .map(location -> new Specification("*", location, null))
                .toList()));
    return response;
  }

  void deleteAll() {
    for (Kind kind : Kind.values()) {
      deleteOthers(kind, Set.of());
    }
  }

  /** A glob has no escapes, so a condition narrows it for an ID that contains a wildcard. */
  private static Specification specifyTask(String task, @Nullable String condition) {
    if (!task.contains("*") && !task.contains("?")) {
      return new Specification(task, DEFAULT_LOCATION, condition);
    }
    String exactMatch = "task == " + Json.toText(task);
    return new Specification(
        task,
        DEFAULT_LOCATION,
        isBlank(condition) ? exactMatch : exactMatch + " && (" + condition + ")");
  }

  private Breakpoint[] replaceAll(Kind kind, List<Specification> specifications) {
    Breakpoint[] results =
        specifications.stream()
            .map(each -> installBreakpoint(kind, each))
            .toArray(Breakpoint[]::new);
    deleteOthers(kind, Set.copyOf(specifications));
    return results;
  }

  private Breakpoint installBreakpoint(Kind kind, Specification specification) {
    if (!enabled) {
      return createUnverified("The run was launched without debugging.");
    }
    BreakpointResult result;
    try {
      repeatUnansweredRequest(kind, specification);
      forgetIfDeleted(kind, specification);
      result =
          getInstalled(kind)
              .computeIfAbsent(specification, _ -> sendBreakpoint(kind, specification));
    } catch (ClientException e) {
      return createUnverified(e.getMessage());
    }
    Breakpoint breakpoint = new Breakpoint();
    breakpoint.setId(result.breakpoint().id());
    breakpoint.setVerified(result.installed());
    breakpoint.setMessage(String.join("\n", CommandText.formatBreakpointResult(result)));
    return breakpoint;
  }

  /** Another window may have deleted the breakpoint since it was installed. */
  private void forgetIfDeleted(Kind kind, Specification specification) {
    BreakpointResult installed = getInstalled(kind).get(specification);
    if (installed != null
        && client.listBreakpoints(run).breakpoints().stream()
            .noneMatch(listed -> listed.id() == installed.breakpoint().id())) {
      getInstalled(kind).remove(specification);
    }
  }

  private BreakpointResult sendBreakpoint(Kind kind, Specification specification) {
    String condition = isBlank(specification.condition()) ? null : specification.condition();
    BreakpointRequest request =
        BreakpointRequest.of(specification.glob(), specification.location(), condition, false);
    try {
      return client.setBreakpoint(run, request);
    } catch (ClientException e) {
      if (e.getKind() == ClientException.Kind.OUTCOME_UNKNOWN) {
        getUnanswered(kind).put(specification, request);
      }
      throw e;
    }
  }

  private void repeatUnansweredRequest(Kind kind, Specification specification) {
    BreakpointRequest request = getUnanswered(kind).get(specification);
    if (request == null) {
      return;
    }
    try {
      getInstalled(kind).put(specification, client.setBreakpoint(run, request));
    } catch (ClientException e) {
      // A refusal means that the request is invalid, or that the run has ended.
      if (e.getKind() != ClientException.Kind.REFUSED) {
        throw e;
      }
    }
    getUnanswered(kind).remove(specification);
  }

  private Map<Specification, BreakpointRequest> getUnanswered(Kind kind) {
    return unansweredByKind.computeIfAbsent(kind, _ -> new HashMap<>());
  }

  private void deleteOthers(Kind kind, Set<Specification> retained) {
    for (Specification specification : List.copyOf(getUnanswered(kind).keySet())) {
      if (!retained.contains(specification)) {
        repeatUnansweredRequest(kind, specification);
      }
    }
    getInstalled(kind)
        .forEach(
            (specification, result) -> {
              if (!retained.contains(specification)) {
                deleteBreakpoint(result.breakpoint().id());
              }
            });
    getInstalled(kind).keySet().retainAll(retained);
  }

  private void deleteBreakpoint(int id) {
    try {
      client.deleteBreakpoint(run, id);
    } catch (ClientException e) {
      // A refusal means that another window has deleted it, or that the run has ended.
      if (e.getKind() != ClientException.Kind.REFUSED) {
        throw e;
      }
    }
  }

  private Map<Specification, BreakpointResult> getInstalled(Kind kind) {
    return installedByKind.computeIfAbsent(kind, _ -> new HashMap<>());
  }

  private static boolean isBlank(@Nullable String condition) {
    return condition == null || condition.isBlank();
  }

  private static Breakpoint createUnverified(String message) {
    Breakpoint breakpoint = new Breakpoint();
    breakpoint.setMessage(message);
    return breakpoint;
  }

  private static ExceptionBreakpointsFilter createFilter(String location) {
    ExceptionBreakpointsFilter filter = new ExceptionBreakpointsFilter();
    filter.setFilter(location);
    filter.setLabel("Task " + location);
    filter.setDefault_(true);
    return filter;
  }
}
