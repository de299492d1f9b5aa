package dev.freezeframe.protocol;

/** The fan-in from which a task's inputs reach workers before the task is ready. */
public final class FanIn {
  public static final int MIN_HIGH_COUNT = 256;

  private FanIn() {}

  /** Returns whether {@code task} has so many artifact inputs that they are prefetched. */
  public static boolean isHigh(TaskPlan task) {
    return !task.getEdge().getPhony() && task.getArtifactInputsCount() >= MIN_HIGH_COUNT;
  }
}
