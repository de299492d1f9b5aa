/** Takes backtraces of frozen tasks and runs an engineer's commands in their sandboxes. */
package dev.freezeframe.worker.debug;
