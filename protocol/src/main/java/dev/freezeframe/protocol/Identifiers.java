package dev.freezeframe.protocol;

/** Builds and formats identifiers. */
public final class Identifiers {
  private Identifiers() {}

  public static AttemptId createAttemptId(String run, int task, int number) {
    return AttemptId.newBuilder().setRun(run).setTask(task).setNumber(number).build();
  }

  public static ChannelEnds createChannelEnds(int sender, int receiver) {
    return ChannelEnds.newBuilder().setSender(sender).setReceiver(receiver).build();
  }

  /**
   * Returns the ID of the bundle that holds the attempt's outputs and logs. It is a valid file
   * name.
   */
  public static String toBundleId(AttemptId attempt) {
    return attempt.getRun() + "." + attempt.getTask() + "." + attempt.getNumber();
  }
}
