/** Assembles a worker process from the protocol logic, the transport and the local services. */
package dev.freezeframe.worker.node;
