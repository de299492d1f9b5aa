package dev.freezeframe.coordinator.state;

import java.util.Arrays;

/**
 * Arrays that hold task indexes in ascending order, followed by {@link #UNUSED} elements.
 *
 * <p>Reading the tasks below a version's task count needs no lock while later tasks are appended:
 * an element that is being written is not below that count, in either of its values.
 */
final class TaskLists {
  static final int[] EMPTY = {};

  private static final int UNUSED = Integer.MAX_VALUE;

  private TaskLists() {}

  /** Returns {@code list} or a larger copy, with {@code task} as its last and greatest task. */
  static int[] appendTask(int[] list, int task) {
    int size = countTasksBelow(list, UNUSED);
    int[] extended = list;
    if (size == list.length) {
      extended = Arrays.copyOf(list, Math.max(2, 2 * size));
      Arrays.fill(extended, size, extended.length, UNUSED);
    }
    extended[size] = task;
    return extended;
  }

  static int[] copyTasksBelow(int[] list, int taskCount) {
    return Arrays.copyOf(list, countTasksBelow(list, taskCount));
  }

  static int countTasksBelow(int[] list, int taskCount) {
    int low = 0;
    int high = list.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (list[middle] < taskCount) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
