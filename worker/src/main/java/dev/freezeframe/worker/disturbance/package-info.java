/** The delays of a command that virtual time cannot hide, and what an idle process waits for. */
package dev.freezeframe.worker.disturbance;
