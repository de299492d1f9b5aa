package dev.freezeframe.worker.tracer;

import java.util.List;

/**
 * A task between the request for a stop and its thaw.
 *
 * @param pids the processes that the stop has found, parents first
 * @param starved whether only a lack of CPU time has kept the stop from being confirmed
 * @param untracedThreads the live threads that are left to a debugger, or cannot be traced
 * @param steppedPids the processes that gdb continues at the thaw, whose threads are not among
 *     those
 * @param signaled whether the stop has used SIGSTOP, which the task can notice
 */
public record StoppedTask(
    TraceeSet tracees,
    List<Integer> pids,
    boolean confirmed,
    boolean starved,
    List<TaskThread> untracedThreads,
    List<Integer> steppedPids,
    boolean signaled) {}
