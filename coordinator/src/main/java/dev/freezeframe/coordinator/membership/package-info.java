/**
 * Workers: their registration, sessions, leases and fencing, and how they are arranged as peers and
 * relays.
 */
package dev.freezeframe.coordinator.membership;
