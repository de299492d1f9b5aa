/** The leader's sessions with workers, their leases, and their arrangement as peers and relays. */
package dev.freezeframe.coordinator.membership;
