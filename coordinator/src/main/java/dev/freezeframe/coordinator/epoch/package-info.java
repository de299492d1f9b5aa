/**
 * Epochs: the commands that begin them, their broadcast, and the acknowledgements that make a
 * freeze.
 */
package dev.freezeframe.coordinator.epoch;
