/** Joins the coordinator's protocol classes into one deterministic event handler, free of I/O. */
package dev.freezeframe.coordinator.control;
