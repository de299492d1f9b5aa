/**
 * The coordinator's replicated state and the immutable views through which other threads read it.
 */
package dev.freezeframe.coordinator.state;
