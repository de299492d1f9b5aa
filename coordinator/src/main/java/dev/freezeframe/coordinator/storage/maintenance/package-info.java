/**
 * Repair, drain, retention and collection. Planners decide without I/O, and one loop on the leader
 * acts.
 */
package dev.freezeframe.coordinator.storage.maintenance;
