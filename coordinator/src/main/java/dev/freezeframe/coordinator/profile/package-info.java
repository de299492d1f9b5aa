/** Derives profiles, traces and duration estimates from the times in a run's state. */
package dev.freezeframe.coordinator.profile;
