/**
 * Virtual time: the clocks, timers and waits of a task do not advance while it is stopped. Start at
 * {@link dev.freezeframe.worker.time.VirtualTime}. The code assumes x86-64.
 */
package dev.freezeframe.worker.time;
