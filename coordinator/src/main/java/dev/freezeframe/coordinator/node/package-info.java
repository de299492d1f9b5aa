/** Assembles a coordinator process from the control protocol, Raft and the services around them. */
package dev.freezeframe.coordinator.node;
