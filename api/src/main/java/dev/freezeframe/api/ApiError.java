package dev.freezeframe.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The body of every unsuccessful reply.
 *
 * @param error an {@link ErrorCode} in lowercase; a string, so that a newer server can add codes
 * @param epoch the run's current epoch, for {@code stale_epoch}
 */
public record ApiError(
    String error, String message, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long epoch) {
  public static ApiError of(ErrorCode code, String message) {
    return new ApiError(Json.formatEnum(code), message, null);
  }

  public boolean hasCode(ErrorCode code) {
    return error.equals(Json.formatEnum(code));
  }
}
