package dev.freezeframe.api.run;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What began one epoch.
 *
 * @param command {@code submit}, {@code pause}, {@code breakpoint}, {@code resume}, {@code
 *     restart}, {@code step}, {@code step_end} or {@code cancel}
 * @param task the subject of a restart, step or breakpoint
 * @param furtherTaskCount how many tasks besides {@code task} a restart has selected
 * @param supersededCount the number of attempts that a restart superseded
 */
public record HistoryEntry(
    long epoch,
    String command,
    String user,
    Instant time,
    String reason,
    @Nullable String task,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer furtherTaskCount,
    int supersededCount) {
  /** Returns {@code task} with the number of further ones, as in "a and 2 more". */
  public @Nullable String formatTasks() {
    return furtherTaskCount == null ? task : task + " and " + furtherTaskCount + " more";
  }
}
