package dev.freezeframe.coordinator.storage.maintenance;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PinStatus;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The IDs of the bundles that one incarnation had pinned when the leader last asked. */
record PinAudit(Incarnation incarnation, Set<String> intactBundles, Set<String> damagedBundles) {
  static PinAudit fromInventory(PinInventory inventory) {
    Map<Boolean, Set<String>> idsByDamage =
        inventory.getPinsList().stream()
            .collect(
                Collectors.partitioningBy(
                    PinStatus::getDamaged,
                    Collectors.mapping(PinStatus::getBundleId, Collectors.toSet())));
    return new PinAudit(
        inventory.getIncarnation(),
        requireNonNull(idsByDamage.get(false)),
        requireNonNull(idsByDamage.get(true)));
  }
}
