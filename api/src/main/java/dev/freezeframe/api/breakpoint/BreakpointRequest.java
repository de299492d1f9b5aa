package dev.freezeframe.api.breakpoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Sets a breakpoint.
 *
 * @param at {@code before} (the default), {@code running}, {@code signal}, {@code after}, {@code
 *     failure}, {@code timeout} or {@code safepoint:LABEL}
 * @param condition a CEL expression
 * @param once whether the first hit deletes the breakpoint
 * @param commandId a repeated ID takes effect once
 * @param timeoutMs how long the reply waits for the workers to install the breakpoint
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record BreakpointRequest(
    String glob,
    @Nullable String at,
    @Nullable String condition,
    boolean once,
    @Nullable String commandId,
    @Nullable Long timeoutMs) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(2);

  /** Creates a request with a random command ID, which makes it safe to retry. */
  public static BreakpointRequest of(
      String glob, String at, @Nullable String condition, boolean once) {
    return new BreakpointRequest(glob, at, condition, once, UUID.randomUUID().toString(), null);
  }

  public static BreakpointRequest of(String glob, String at) {
    return of(glob, at, null, false);
  }
}
