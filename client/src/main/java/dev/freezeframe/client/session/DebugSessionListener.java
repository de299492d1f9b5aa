package dev.freezeframe.client.session;

import dev.freezeframe.api.run.RunStatus;
import java.util.List;

/** Receives what a {@link DebugSession} has to show. Calls are serialized and must not block. */
public interface DebugSessionListener {
  /** Reports another window's command, the result of a restart or a connection problem. */
  void onNotice(List<String> lines);

  /** The run is frozen or finished, or has stayed partially frozen for a second. */
  void onStopped(RunStatus status);

  /** The run is running or stepping. */
  void onResumed(RunStatus status);
}
