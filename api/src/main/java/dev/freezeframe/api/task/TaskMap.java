package dev.freezeframe.api.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of every task in one character each, for drawing a large run several times a second.
 *
 * @param states by task index: {@code p} pending, {@code r} running, {@code z} frozen, {@code s}
 *     succeeded, {@code f} failed, {@code l} lost, {@code m} missing from the freeze, {@code b}
 *     held at a breakpoint
 * @param names the task IDs by index, if they were requested
 */
public record TaskMap(
    long epoch,
    String states,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> names) {}
