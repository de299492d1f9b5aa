/**
 * Applies committed log records to the replicated state. Every replica runs these classes, so their
 * results may depend only on the record and on that state.
 */
package dev.freezeframe.coordinator.applier;
