package dev.freezeframe.api.run;

import java.util.List;

/**
 * Where the time of a completed freeze went, on the leader's clock.
 *
 * @param pauseCommitMs committing the pause
 * @param acknowledgementP50Ms from that commit until half of the workers had acknowledged
 * @param acknowledgementP90Ms from that commit until 90% had
 * @param acknowledgementMs from that commit until the last acknowledgement
 * @param frozenCommitMs committing {@code frozen}
 * @param slowestTasks the slowest task of each of the last workers to acknowledge
 */
public record FreezeTimingInfo(
    double totalMs,
    double pauseCommitMs,
    double acknowledgementP50Ms,
    double acknowledgementP90Ms,
    double acknowledgementMs,
    double frozenCommitMs,
    List<SlowTask> slowestTasks) {
  /**
   * One task's share of {@code acknowledgementMs}.
   *
   * @param networkMs the broadcast and the acknowledgement, queueing included
   * @param safepointMs reaching a safepoint
   * @param confirmationMs stopping the processes and confirming that with the kernel
   */
  public record SlowTask(
      String task,
      String worker,
      double totalMs,
      double networkMs,
      double safepointMs,
      double confirmationMs) {}
}
