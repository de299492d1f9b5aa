/** Compares two attempts of a task. */
package dev.freezeframe.coordinator.comparison;
