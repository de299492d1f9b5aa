/** The life cycle of one attempt on a worker, free of I/O, and the ports through which it acts. */
package dev.freezeframe.worker.attempt;
