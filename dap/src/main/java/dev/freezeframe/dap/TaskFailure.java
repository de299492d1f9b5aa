package dev.freezeframe.dap;

import static java.util.Objects.requireNonNullElse;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.text.StatusText;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A failure of a task, committed or still held at a breakpoint. The editor shows it as an
 * exception.
 */
record TaskFailure(String cause, String summary, String logTail) {
  static Optional<TaskFailure> findFailure(RunStatus status, String task) {
    Stream<TaskFailure> held =
        status.listLiveHits().stream()
            .filter(
                hit ->
                    hit.task().equals(task)
                        && EditorBreakpoints.EXCEPTION_LOCATIONS.contains(hit.at()))
            .map(
                hit ->
                    new TaskFailure(
                        requireNonNullElse(hit.cause(), hit.at()),
                        StatusText.formatHit(hit),
                        requireNonNullElse(hit.logTail(), "")));
    Stream<TaskFailure> committed =
        status.failures().stream()
            .filter(failure -> failure.task().equals(task))
            .map(
                failure ->
                    new TaskFailure(
                        failure.cause(), StatusText.formatFailure(failure), failure.logTail()));
    return Stream.concat(held, committed).findFirst();
  }
}
