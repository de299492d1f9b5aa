package dev.freezeframe.api.command;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The optional body of a cancellation or deletion.
 *
 * @param expectedEpoch the request is refused unless this is the run's epoch
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record EpochCondition(@Nullable Long expectedEpoch) {}
