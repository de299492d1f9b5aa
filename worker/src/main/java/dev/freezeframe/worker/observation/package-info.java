/** Finds out what a task has read. See docs/internals/observations.md. */
package dev.freezeframe.worker.observation;
