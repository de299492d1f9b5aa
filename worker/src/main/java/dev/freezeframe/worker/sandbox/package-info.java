/** Runs each task's processes in a sandbox that can be stopped, thawed and killed as a unit. */
package dev.freezeframe.worker.sandbox;
