package dev.freezeframe.dap;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.submission.WorkflowSubmitter;
import dev.freezeframe.workflow.Workflow;
import dev.freezeframe.workflow.WorkflowReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.eclipse.lsp4j.debug.Capabilities;
import org.eclipse.lsp4j.debug.ConfigurationDoneArguments;
import org.eclipse.lsp4j.debug.ContinueArguments;
import org.eclipse.lsp4j.debug.ContinueResponse;
import org.eclipse.lsp4j.debug.DisconnectArguments;
import org.eclipse.lsp4j.debug.EvaluateArguments;
import org.eclipse.lsp4j.debug.EvaluateResponse;
import org.eclipse.lsp4j.debug.ExceptionInfoArguments;
import org.eclipse.lsp4j.debug.ExceptionInfoResponse;
import org.eclipse.lsp4j.debug.InitializeRequestArguments;
import org.eclipse.lsp4j.debug.NextArguments;
import org.eclipse.lsp4j.debug.PauseArguments;
import org.eclipse.lsp4j.debug.RestartFrameArguments;
import org.eclipse.lsp4j.debug.ScopesArguments;
import org.eclipse.lsp4j.debug.ScopesResponse;
import org.eclipse.lsp4j.debug.SetBreakpointsArguments;
import org.eclipse.lsp4j.debug.SetBreakpointsResponse;
import org.eclipse.lsp4j.debug.SetExceptionBreakpointsArguments;
import org.eclipse.lsp4j.debug.SetExceptionBreakpointsResponse;
import org.eclipse.lsp4j.debug.SetFunctionBreakpointsArguments;
import org.eclipse.lsp4j.debug.SetFunctionBreakpointsResponse;
import org.eclipse.lsp4j.debug.SetVariableArguments;
import org.eclipse.lsp4j.debug.SetVariableResponse;
import org.eclipse.lsp4j.debug.StackTraceArguments;
import org.eclipse.lsp4j.debug.StackTraceResponse;
import org.eclipse.lsp4j.debug.StepInArguments;
import org.eclipse.lsp4j.debug.StepOutArguments;
import org.eclipse.lsp4j.debug.TerminateArguments;
import org.eclipse.lsp4j.debug.ThreadsResponse;
import org.eclipse.lsp4j.debug.VariablesArguments;
import org.eclipse.lsp4j.debug.VariablesResponse;
import org.eclipse.lsp4j.debug.services.IDebugProtocolServer;
import org.jspecify.annotations.Nullable;

/**
 * Maps the protocol's requests to the parts of one {@link Debuggee}. Runs on the session thread.
 */
final class DebugAdapter implements IDebugProtocolServer {
  private final ClusterConnector connector;
  private final EditorConnection editor;
  private final Executor sessionThread;
  private final Runnable onDisconnect;
  private final WorkflowSource source = new WorkflowSource();
  private Optional<Debuggee> debuggee = Optional.empty();

  DebugAdapter(
      ClusterConnector connector,
      EditorConnection editor,
      Executor sessionThread,
      Runnable onDisconnect) {
    this.connector = connector;
    this.editor = editor;
    this.sessionThread = sessionThread;
    this.onDisconnect = onDisconnect;
  }

  @Override
  public CompletableFuture<Capabilities> initialize(InitializeRequestArguments arguments) {
    source.setFirstLineNumber(requireNonNullElse(arguments.getLinesStartAt1(), true) ? 1 : 0);
    source.setFirstColumnNumber(requireNonNullElse(arguments.getColumnsStartAt1(), true) ? 1 : 0);
    source.setUsesUris("uri".equals(arguments.getPathFormat()));
    if (requireNonNullElse(arguments.getSupportsInvalidatedEvent(), false)) {
      // On the session thread, the event follows the response that it invalidates.
      source.setFrameInvalidator(() -> sessionThread.execute(editor::invalidateFrames));
    }
    Capabilities capabilities = new Capabilities();
    capabilities.setSupportsConfigurationDoneRequest(true);
    capabilities.setSupportsConditionalBreakpoints(true);
    capabilities.setSupportsFunctionBreakpoints(true);
    capabilities.setExceptionBreakpointFilters(EditorBreakpoints.createExceptionFilters());
    capabilities.setSupportsExceptionInfoRequest(true);
    capabilities.setSupportsRestartFrame(true);
    capabilities.setSupportsSetVariable(true);
    capabilities.setSupportsSingleThreadExecutionRequests(true);
    capabilities.setSupportsTerminateRequest(true);
    capabilities.setSupportTerminateDebuggee(true);
    return completedFuture(capabilities);
  }

  @Override
  public CompletableFuture<Void> launch(Map<String, Object> values) {
    LaunchAttributes attributes = new LaunchAttributes(values);
    attributes.findPath("workflow").ifPresent(this::openWorkflowFile);
    return runAction(
        () -> {
          Workflow workflow = WorkflowReader.read(Path.of(attributes.getText("workflow")));
          FreezeframeClient client = connector.connectClient(attributes.findPath("config"), true);
          SubmitOptions options = new SubmitOptions(true, OnFailure.STOP, null);
          beginSession(
              client,
              WorkflowSubmitter.submitWorkflow(
                  client, workflow, options, line -> editor.printLines(List.of(line))),
              Debuggee.Origin.LAUNCHED,
              attributes);
        });
  }

  @Override
  public CompletableFuture<Void> attach(Map<String, Object> values) {
    LaunchAttributes attributes = new LaunchAttributes(values);
    attributes.findPath("workflow").ifPresent(this::openWorkflowFile);
    return runAction(
        () -> {
          FreezeframeClient client = connector.connectClient(attributes.findPath("config"), false);
          beginSession(
              client,
              client.getStatus(attributes.getText("run")),
              Debuggee.Origin.ATTACHED,
              attributes);
        });
  }

  @Override
  public CompletableFuture<Void> configurationDone(ConfigurationDoneArguments arguments) {
    return runAction(getDebuggee()::start);
  }

  @Override
  public CompletableFuture<SetBreakpointsResponse> setBreakpoints(
      SetBreakpointsArguments arguments) {
    return completedFuture(getDebuggee().getBreakpoints().setLineBreakpoints(arguments));
  }

  @Override
  public CompletableFuture<SetFunctionBreakpointsResponse> setFunctionBreakpoints(
      SetFunctionBreakpointsArguments arguments) {
    return completedFuture(getDebuggee().getBreakpoints().setFunctionBreakpoints(arguments));
  }

  @Override
  public CompletableFuture<SetExceptionBreakpointsResponse> setExceptionBreakpoints(
      SetExceptionBreakpointsArguments arguments) {
    return completedFuture(getDebuggee().getBreakpoints().setExceptionBreakpoints(arguments));
  }

  @Override
  public CompletableFuture<ThreadsResponse> threads() {
    return completedFuture(getDebuggee().getThreads().listThreads());
  }

  @Override
  public CompletableFuture<StackTraceResponse> stackTrace(StackTraceArguments arguments) {
    return completedFuture(getDebuggee().getThreads().getStackTrace(arguments));
  }

  @Override
  public CompletableFuture<ExceptionInfoResponse> exceptionInfo(ExceptionInfoArguments arguments) {
    return completedFuture(getDebuggee().getThreads().getExceptionInfo(arguments.getThreadId()));
  }

  @Override
  public CompletableFuture<ScopesResponse> scopes(ScopesArguments arguments) {
    TaskScopes scopes = getDebuggee().getScopes();
    String task = getTask(arguments.getFrameId());
    return queryWorker(() -> scopes.listScopes(task));
  }

  @Override
  public CompletableFuture<VariablesResponse> variables(VariablesArguments arguments) {
    VariableReferences references = getDebuggee().getReferences();
    return queryWorker(() -> references.listVariables(arguments.getVariablesReference()));
  }

  @Override
  public CompletableFuture<SetVariableResponse> setVariable(SetVariableArguments arguments) {
    return completedFuture(getDebuggee().getReferences().setVariable(arguments));
  }

  @Override
  public CompletableFuture<EvaluateResponse> evaluate(EvaluateArguments arguments) {
    ConsoleEvaluator evaluator = getDebuggee().getEvaluator();
    if (arguments.getFrameId() == null) {
      return queryWorker(() -> evaluator.evaluateGlobally(arguments));
    }
    String task = getTask(arguments.getFrameId());
    return queryWorker(() -> evaluator.evaluateExpression(task, arguments));
  }

  @Override
  public CompletableFuture<Void> pause(PauseArguments arguments) {
    return runAction(getDebuggee()::pauseRun);
  }

  @Override
  public CompletableFuture<ContinueResponse> continue_(ContinueArguments arguments) {
    boolean singleThread = requireNonNullElse(arguments.getSingleThread(), false);
    if (singleThread) {
      getDebuggee().getSession().stepTask(getTask(arguments.getThreadId()));
    } else {
      getDebuggee().getSession().resumeRun();
    }
    ContinueResponse response = new ContinueResponse();
    response.setAllThreadsContinued(!singleThread);
    return completedFuture(response);
  }

  @Override
  public CompletableFuture<Void> next(NextArguments arguments) {
    return stepThread(arguments.getThreadId());
  }

  @Override
  public CompletableFuture<Void> stepIn(StepInArguments arguments) {
    return stepThread(arguments.getThreadId());
  }

  @Override
  public CompletableFuture<Void> stepOut(StepOutArguments arguments) {
    return stepThread(arguments.getThreadId());
  }

  @Override
  public CompletableFuture<Void> restartFrame(RestartFrameArguments arguments) {
    return runAction(() -> getDebuggee().restartTask(getTask(arguments.getFrameId())));
  }

  @Override
  public CompletableFuture<Void> terminate(TerminateArguments arguments) {
    return runAction(getDebuggee()::terminate);
  }

  @Override
  public CompletableFuture<Void> disconnect(@Nullable DisconnectArguments arguments) {
    onDisconnect.run();
    Optional<Boolean> terminateDebuggee =
        Optional.ofNullable(arguments).map(DisconnectArguments::getTerminateDebuggee);
    return runAction(() -> endSession(terminateDebuggee));
  }

  /** Detaches after an editor has exited without a {@code disconnect} request. */
  void close() {
    endSession(Optional.of(false));
  }

  private void openWorkflowFile(Path file) {
    source.openFile(
        file,
        failure ->
            editor.printLines(
                List.of("Cannot read the workflow file: " + DapServer.describeFailure(failure))));
  }

  private void beginSession(
      FreezeframeClient client,
      RunStatus status,
      Debuggee.Origin origin,
      LaunchAttributes attributes) {
    debuggee =
        Optional.of(
            new Debuggee(client, status, origin, attributes, source, editor, sessionThread));
    sessionThread.execute(editor.getClient()::initialized);
  }

  private void endSession(Optional<Boolean> terminateDebuggee) {
    Optional<Debuggee> ended = debuggee;
    debuggee = Optional.empty();
    ended.ifPresent(target -> target.disconnect(terminateDebuggee));
  }

  private CompletableFuture<Void> stepThread(int threadId) {
    return runAction(() -> getDebuggee().getSession().stepTask(getTask(threadId)));
  }

  private String getTask(int threadOrFrameId) {
    return getDebuggee().getThreads().getTask(threadOrFrameId);
  }

  private Debuggee getDebuggee() {
    return debuggee.orElseThrow(() -> new IllegalStateException("no run is launched or attached"));
  }

  /** Keeps a slow worker or a long command from delaying a pause or a resume. */
  private static <T> CompletableFuture<T> queryWorker(Supplier<T> query) {
    return CompletableFuture.supplyAsync(query, Thread::startVirtualThread);
  }

  private static CompletableFuture<Void> runAction(BlockingAction action) {
    try {
      action.run();
      return completedFuture(null);
    } catch (IOException | InterruptedException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private interface BlockingAction {
    void run() throws IOException, InterruptedException;
  }
}
