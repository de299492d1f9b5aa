package dev.freezeframe.faults.check;

import static dev.freezeframe.faults.check.Promise.P3_MONOTONIC_EPOCHS;

import dev.freezeframe.faults.history.Event.AppendReply;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class GrowthCheckTest extends SampleHistoryFixture {
  @Test
  void acceptsRepeatedAppendWithTheSameIndex() throws IOException {
    putAppends(2, 2);
    expectNoViolation();
  }

  @Test
  void detectsRepeatedAppendThatAddsATask() throws IOException {
    putAppends(2, 4);
    expectViolation(P3_MONOTONIC_EPOCHS, "an append of link was given index 4, expected 2");
  }

  @Test
  void detectsLossOfAnEarlierAppend() throws IOException {
    putAppends(1, 1);
    expectViolation(P3_MONOTONIC_EPOCHS, "an append of link was given index 1, expected 2");
  }

  private void putAppends(int firstIndex, int repeatedIndex) {
    history.events.put("append", new AppendReply(SampleHistory.RUN, "link", firstIndex));
    history.events.put("repetition", new AppendReply(SampleHistory.RUN, "link", repeatedIndex));
  }
}
