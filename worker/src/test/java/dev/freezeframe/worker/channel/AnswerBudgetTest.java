package dev.freezeframe.worker.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.transport.FrameConnection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AnswerBudgetTest {
  private static final int ANSWER_BYTES = 4 << 20;

  private final AnswerBudget budget = new AnswerBudget();

  @Test
  void slowConnectionStaysBelowTheTransportLimitAndResumesOnceDrained() {
    AnswerBudget.Account account = budget.createAccount();

    assertThat(fillQueue(account)).isBetween(1L, FrameConnection.MAX_QUEUED_BYTES / 2L);
    account.clearQueuedBytes();
    assertThat(fillQueue(account)).isPositive();
  }

  @Test
  void manySlowConnectionsShareOneLimitThatSmallAnswersPass() {
    List<AnswerBudget.Account> accounts =
        Stream.generate(budget::createAccount).limit(300).toList();

    assertThat(accounts.stream().mapToLong(AnswerBudgetTest::fillQueue).sum())
        .isLessThan(256 << 20);
    assertThat(accounts.getLast().tryReserveBytes(100)).isTrue();
  }

  private static long fillQueue(AnswerBudget.Account account) {
    long queuedBytes = 0;
    for (; account.tryReserveBytes(ANSWER_BYTES); queuedBytes += ANSWER_BYTES) {
      account.addQueuedBytes(ANSWER_BYTES);
      account.releaseBytes(ANSWER_BYTES);
    }
    return queuedBytes;
  }
}
