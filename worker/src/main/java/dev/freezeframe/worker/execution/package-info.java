/** The I/O of attempts: fetching inputs, launching commands, keeping logs and saving outputs. */
package dev.freezeframe.worker.execution;
