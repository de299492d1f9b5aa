/** Stops and continues the processes of a sandbox, with signals or with a cgroup. */
package dev.freezeframe.worker.freezer;
