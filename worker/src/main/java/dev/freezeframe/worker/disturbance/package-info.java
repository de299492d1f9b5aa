/**
 * Decides whether a stop can have changed the result of a command, from what procfs shows of its
 * stopped processes. In doubt, it has.
 */
package dev.freezeframe.worker.disturbance;
