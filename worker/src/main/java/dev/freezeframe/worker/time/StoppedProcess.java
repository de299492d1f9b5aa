package dev.freezeframe.worker.time;

import java.util.List;

/**
 * A process of a stopped task.
 *
 * @param heldThreadIds the threads that the calling thread holds in a ptrace event stop. The others
 *     are blocked in the kernel, and trap before their next instruction.
 */
public record StoppedProcess(int pid, List<Integer> heldThreadIds) {}
