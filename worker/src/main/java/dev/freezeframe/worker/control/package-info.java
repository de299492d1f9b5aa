/** The worker's side of the control protocol, free of I/O. */
package dev.freezeframe.worker.control;
