/**
 * A seeded, single-threaded simulation of a cluster. The coordinator, the worker controller and the
 * channel hub are the production classes. Time, the network, the Raft log, disks and task processes
 * are models, against which the promises are checked.
 */
package dev.freezeframe.simulator;
