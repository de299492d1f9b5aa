/** Workloads, and clients that record each request and reply. */
package dev.freezeframe.faults.load;
