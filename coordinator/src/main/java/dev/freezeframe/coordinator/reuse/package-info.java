/**
 * Decides, on the leader, which results still hold: it derives the files that a task would see from
 * replicated state, and compares them with what the task observed. Its methods block while they
 * read blobs, and it changes state only through verdicts and restarts.
 */
package dev.freezeframe.coordinator.reuse;
