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

  private final Duration uploadGracePeriod;
  private final Set<String> runIds = new HashSet<>();
  private final Set<String> referencedUploads = new HashSet<>();

  GarbagePlanner(List<RunHeader> runs, Duration uploadGracePeriod) {
    this.uploadGracePeriod = uploadGracePeriod;
    for (RunHeader run : runs) {
      runIds.add(run.getId());
      run.getSourceBundlesList().forEach(saved -> referencedUploads.add(saved.getBundle().getId()));
    }
  }

  /** Keeps {@code uploadIds}, which appended tasks refer to. */
  GarbagePlanner retainUploads(Set<String> uploadIds) {
    referencedUploads.addAll(uploadIds);
    return this;
  }

  /** Returns the run ID in the ID of an attempt's bundle, and any other ID unchanged. */
  static String getOwnerId(String bundleId) {
    int separatorIndex = bundleId.indexOf('.');
    return separatorIndex > 0 ? bundleId.substring(0, separatorIndex) : bundleId;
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
      return !referencedUploads.contains(bundleId) && pin.getAgeMs() > uploadGracePeriod.toMillis();
    }
    String run = getOwnerId(bundleId);
    return !run.equals(bundleId) && !runIds.contains(run);
  }
}
