package dev.freezeframe.worker.sandbox;

/**
 * One process of a task.
 *
 * @param pid the process ID in the worker's PID namespace
 * @param parentPid the parent's process ID in the worker's PID namespace
 * @param state the state letter that {@code ps} shows, such as R, S, D, T or Z
 * @param commandLine the arguments, separated by spaces
 */
public record SandboxProcess(int pid, int parentPid, char state, String commandLine) {}
