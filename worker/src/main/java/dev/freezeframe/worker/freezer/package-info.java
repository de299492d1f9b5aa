/** Stops and continues the processes of a sandbox, with ptrace wherever it may. */
package dev.freezeframe.worker.freezer;
