/** A worker's part in the broadcast tree, free of I/O. */
package dev.freezeframe.worker.relay;
