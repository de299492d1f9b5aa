package dev.freezeframe.api.task;

import java.util.List;

/**
 * One page of a run's tasks.
 *
 * @param total the number of tasks that match the filters, on all pages
 */
public record TaskList(long epoch, int total, List<TaskInfo> tasks) {}
