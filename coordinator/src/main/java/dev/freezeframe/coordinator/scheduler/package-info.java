/** The life cycle of runs and attempts, and the placement of ready tasks on workers. */
package dev.freezeframe.coordinator.scheduler;
