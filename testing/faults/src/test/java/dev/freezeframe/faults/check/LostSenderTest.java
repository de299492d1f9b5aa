package dev.freezeframe.faults.check;

import static dev.freezeframe.faults.check.Promise.P2_CONSISTENT_CUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.Event.StatusReply;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cooperative {@code source} has begun its fifth send before the freeze. */
class LostSenderTest extends SampleHistoryFixture {
  @BeforeEach
  void removeQueue() {
    history.events.remove("queue");
  }

  @Test
  void acceptsCutWithoutTheCallInWhichTheSenderDied() throws IOException {
    putLostTask("source");
    history.putCut("cut", 4, 3);
    assertThat(history.checkHistory(directory).getViolatedPromises())
        .doesNotContain(P2_CONSISTENT_CUT);
  }

  @Test
  void detectsCutWithoutACompletedCall() throws IOException {
    putLostTask("source");
    history.putCut("cut", 3, 3);
    expectViolation(P2_CONSISTENT_CUT, "source#1 had SENT 4 to 5 messages");
  }

  @Test
  void detectsCutWithoutTheLastCallOfALiveSender() throws IOException {
    putLostTask("other");
    history.putCut("cut", 4, 3);
    expectViolation(P2_CONSISTENT_CUT, "source#1 had SENT 5 to 5 messages");
  }

  private void putLostTask(String task) {
    history.events.put(
        "frozen",
        new StatusReply(
            SampleHistory.RUN,
            SampleHistory.createInterval(900),
            1,
            RunState.FROZEN,
            Set.of(),
            Set.of(new Attempt(task, 1)),
            1));
  }
}
