/** The leader's heuristics for placing ready tasks on workers. None of this is replicated. */
package dev.freezeframe.coordinator.scheduler;
