/** Scenarios, which run unchanged on the local harness and on an external cluster. */
package dev.freezeframe.faults.scenario;
