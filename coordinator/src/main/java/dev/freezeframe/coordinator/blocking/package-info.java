/** Blocking access to the control thread, for the threads that serve requests, and their errors. */
package dev.freezeframe.coordinator.blocking;
