/** The leader's tracking of the current epoch: its directive, acknowledgements and expiry. */
package dev.freezeframe.coordinator.epoch;
