package dev.freezeframe.api.run;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What began one epoch.
 *
 * @param command {@code submit}, {@code pause}, {@code breakpoint}, {@code resume}, {@code
 *     restart}, {@code step}, {@code step_end} or {@code cancel}
 * @param task the subject of a restart, step or breakpoint
 * @param supersededCount the number of attempts that a restart superseded
 */
public record HistoryEntry(
    long epoch,
    String command,
    String user,
    Instant time,
    String reason,
    @Nullable String task,
    int supersededCount) {}
