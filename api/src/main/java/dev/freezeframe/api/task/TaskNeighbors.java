package dev.freezeframe.api.task;

/** A task and one page of each kind of task that is adjacent to it. */
public record TaskNeighbors(
    TaskInfo task,
    TaskList dependencies,
    TaskList dependents,
    TaskList senders,
    TaskList receivers) {}
