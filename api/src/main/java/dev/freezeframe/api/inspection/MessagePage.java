package dev.freezeframe.api.inspection;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive messages in flight on one channel.
 *
 * @param complete whether the page is from a consistent cut and nothing in it was unavailable
 * @param live whether the run is executing, so that the messages may have been received since
 * @param nextAfter the {@code after} parameter of the next page, or null on the last one
 */
public record MessagePage(
    long epoch,
    boolean complete,
    boolean live,
    List<MessageInfo> messages,
    @Nullable Long nextAfter,
    List<UnavailablePart> unavailable) {
  public static final int DEFAULT_LIMIT = 1000;
  public static final int MAX_LIMIT = 50_000;
}
