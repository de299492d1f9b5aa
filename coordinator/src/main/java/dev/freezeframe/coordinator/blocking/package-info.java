/** Blocking access to the control thread, for the threads that serve requests. */
package dev.freezeframe.coordinator.blocking;
