package dev.freezeframe.worker.observation;

import dev.freezeframe.worker.observation.FileAccess.Operation;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells {@code test -e FILE || cp SOURCE FILE} from a plain {@code cp}, which makes the same calls
 * but all in one thread. Not thread-safe.
 */
final class ExistenceTests {
  private final Map<String, Integer> firstThreadIdsByPath = new HashMap<>();

  /** Returns the access to record for {@code access}. Call it in the order of the accesses. */
  FileAccess classifyAccess(FileAccess access, int threadId) {
    if (access.operation() == Operation.INSPECT) {
      firstThreadIdsByPath.putIfAbsent(access.path(), threadId);
    }
    return access.operation() == Operation.START_EMPTY
            && firstThreadIdsByPath.getOrDefault(access.path(), threadId) != threadId
        ? new FileAccess(Operation.START_EMPTY_AFTER_TEST, access.path(), access.followsLink())
        : access;
  }
}
