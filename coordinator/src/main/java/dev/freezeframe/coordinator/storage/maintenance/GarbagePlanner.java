package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PinStatus;
import dev.freezeframe.protocol.RunHeader;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides which pins nothing refers to. Free of I/O.
 *
 * <p>The runs must come from a linearizable read that began after the inventory was taken. An
 * attempt pins only after its run was created, and run IDs are never reused, so a missing run has
 * been deleted.
 */
public final class GarbagePlanner {
  /** Distinguishes the bundles of uploads from those of attempts, which begin with a run ID. */
  public static final String UPLOAD_ID_PREFIX = "upload-";

  /** The time that a client has to turn an upload into a run or a restart. */
  static final Duration UPLOAD_GRACE_PERIOD = Duration.ofMinutes(10);

  private final Set<String> runIds = new HashSet<>();
  private final Set<String> referencedUploads = new HashSet<>();

  GarbagePlanner(List<RunHeader> runs) {
    for (RunHeader run : runs) {
      runIds.add(run.getId());
      run.getSourceBundlesList().forEach(saved -> referencedUploads.add(saved.getBundle().getId()));
    }
  }

  PinInventory selectGarbage(PinInventory inventory) {
    return inventory.toBuilder()
        .clearPins()
        .addAllPins(inventory.getPinsList().stream().filter(this::isGarbage).toList())
        .build();
  }

  private boolean isGarbage(PinStatus pin) {
    String bundleId = pin.getBundleId();
    if (bundleId.startsWith(UPLOAD_ID_PREFIX)) {
      return !referencedUploads.contains(bundleId)
          && pin.getAgeMs() > UPLOAD_GRACE_PERIOD.toMillis();
    }
    int separatorIndex = bundleId.indexOf('.');
    return separatorIndex > 0 && !runIds.contains(bundleId.substring(0, separatorIndex));
  }
}
