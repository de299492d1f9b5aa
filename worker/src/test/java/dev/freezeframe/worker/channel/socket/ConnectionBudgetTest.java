package dev.freezeframe.worker.channel.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.channel.endpoint.TaskLimits;
import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
  private static final int DESCRIPTOR_LIMIT = 4096;
  private static final int TASK_COUNT = 10;

  private final ConnectionBudget budget = new ConnectionBudget(DESCRIPTOR_LIMIT);
  private final int[] counts = new int[TASK_COUNT];

  @Test
  void taskThatKeepsAFewConnectionsBlocksNoOtherUnderALowLimit() {
    ConnectionBudget smallBudget = new ConnectionBudget(1024);

    for (int index = 0; index < 100; index++) {
      assertThat(smallBudget.tryAcquireConnection("frozen task")).isTrue();
      assertThat(smallBudget.tryAcquireConnection("other task")).isTrue();
    }
  }

  @Test
  void tasksThatAllNeedTheirLimitGetItInTurnAndLeaveDescriptorsFree() {
    boolean[] hasFinished = new boolean[TASK_COUNT];
    for (int round = 0; round < TASK_COUNT * TaskLimits.MAX_CONNECTION_COUNT; round++) {
      int totalCount = 0;
      for (int task = 0; task < TASK_COUNT; task++) {
        if (counts[task] == TaskLimits.MAX_CONNECTION_COUNT) {
          hasFinished[task] = true;
          for (; counts[task] > 0; counts[task]--) {
            budget.releaseConnection(task);
          }
        } else if (!hasFinished[task] && budget.tryAcquireConnection(task)) {
          counts[task]++;
        }
        totalCount += counts[task];
      }
      assertThat(totalCount).isLessThan(DESCRIPTOR_LIMIT / 2 + 100);
      assertThat(budget.tryAcquireConnection("new task")).isTrue();
      budget.releaseConnection("new task");
    }

    assertThat(hasFinished).containsOnly(true);
  }
}
