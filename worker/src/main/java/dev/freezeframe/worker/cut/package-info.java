/** Serves each attempt's part of a cut to the coordinator, and backs it up on a second machine. */
package dev.freezeframe.worker.cut;
