package dev.freezeframe.dap;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.session.DebugSession;
import dev.freezeframe.client.session.DebugSessionListener;
import dev.freezeframe.client.session.TaskInspector;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One launched or attached run: the parts that serve it, and its life cycle. */
final class Debuggee {
  enum Origin {
    LAUNCHED,
    ATTACHED
  }

  private final Origin origin;
  private final LaunchAttributes attributes;
  private final Listener listener;
  private final DebugSession session;
  private final TaskThreads threads;
  private final EditorBreakpoints breakpoints;
  private final VariableReferences references = new VariableReferences();
  private final StagedChanges stagedChanges;
  private final TaskScopes scopes;
  private final ConsoleEvaluator evaluator;

  Debuggee(
      FreezeframeClient client,
      RunStatus status,
      Origin origin,
      LaunchAttributes attributes,
      WorkflowSource source,
      EditorConnection editor,
      Executor sessionThread) {
    this.origin = origin;
    this.attributes = attributes;
    threads = new TaskThreads(client, status.run(), source);
    breakpoints = new EditorBreakpoints(client, status.run(), source, !attributes.isSet("noDebug"));
    stagedChanges = new StagedChanges(source, editor);
    scopes = new TaskScopes(client, status.run(), references, stagedChanges);
    evaluator =
        new ConsoleEvaluator(
            new TaskInspector(client, status.run()),
            stagedChanges,
            () -> client.getStatus(status.run()));
    EventTranslator translator =
        new EventTranslator(
            client,
            editor,
            threads,
            attributes.findPath("outputDirectory"),
            origin == Origin.ATTACHED);
    listener = new Listener(editor, translator, sessionThread);
    session = new DebugSession(client, status, listener);
  }

  void start() {
    if (origin == Origin.LAUNCHED
        && (attributes.isSet("noDebug") || !attributes.isSet("stopOnEntry"))) {
      session.resumeRun();
    }
    session.startListening();
  }

  /** The editor waits for a {@code stopped} event even if the run was paused already. */
  void pauseRun() {
    long previousEpoch = session.getLatestStatus().epoch();
    RunStatus reply = session.pauseRun(null);
    if (reply.epoch() == previousEpoch) {
      listener.onStopped(reply);
    }
  }

  void restartTask(String task) throws IOException, InterruptedException {
    stagedChanges.restartTask(session, task);
  }

  /** A finished run causes no further event, so the session ends at once. */
  void terminate() {
    RunStatus status = session.getLatestStatus();
    if (status.state().isFinished()) {
      listener.showStatus(status, listener.translator::reportEnd);
    }
    cancelRun();
  }

  private void cancelRun() {
    if (!session.getLatestStatus().state().isFinished()) {
      session.getClient().cancelRun(session.getRun());
    }
  }

  /** A run that is not terminated keeps its state, since a resume would release held failures. */
  void disconnect(Optional<Boolean> terminateDebuggee) {
    session.close();
    if (terminateDebuggee.orElse(origin == Origin.LAUNCHED)) {
      cancelRun();
    }
    breakpoints.deleteAll();
  }

  DebugSession getSession() {
    return session;
  }

  TaskThreads getThreads() {
    return threads;
  }

  EditorBreakpoints getBreakpoints() {
    return breakpoints;
  }

  VariableReferences getReferences() {
    return references;
  }

  TaskScopes getScopes() {
    return scopes;
  }

  ConsoleEvaluator getEvaluator() {
    return evaluator;
  }

  /** Moves the session's events to the session thread. */
  private final class Listener implements DebugSessionListener {
    private final EditorConnection editor;
    private final EventTranslator translator;
    private final Executor sessionThread;

    Listener(EditorConnection editor, EventTranslator translator, Executor sessionThread) {
      this.editor = editor;
      this.translator = translator;
      this.sessionThread = sessionThread;
    }

    @Override
    public void onNotice(List<String> lines) {
      sessionThread.execute(() -> editor.printLines(lines));
    }

    @Override
    public void onStopped(RunStatus status) {
      showStatus(status, translator::reportStop);
    }

    @Override
    public void onResumed(RunStatus status) {
      showStatus(status, translator::reportResume);
    }

    private void showStatus(RunStatus status, Consumer<RunStatus> report) {
      sessionThread.execute(
          () -> {
            references.clearReferences();
            try {
              report.accept(status);
              session.markSeen(status);
            } catch (ClientException e) {
              editor.printLines(List.of("Cannot show the state of the run: " + e.getMessage()));
              if (e.getKind() != ClientException.Kind.REFUSED
                  && e.getKind() != ClientException.Kind.UNAUTHORIZED) {
                session.repeatReport();
              }
            }
          });
    }
  }
}
