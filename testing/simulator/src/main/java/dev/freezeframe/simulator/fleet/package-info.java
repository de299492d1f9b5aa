/** Thousands of simulated workers in one process, for measuring real coordinators. */
package dev.freezeframe.simulator.fleet;
