package dev.freezeframe.api.run;

/**
 * A task that has been added to an open run.
 *
 * @param index the number by which later tasks name it as a dependency
 */
public record AppendedTask(String run, String task, int index) {}
