/** The tasks of a run, as the coordinator sees them. */
package dev.freezeframe.api.task;
