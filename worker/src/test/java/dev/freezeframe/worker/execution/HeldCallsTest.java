package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Termination;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldCallsTest {
  @ParameterizedTest
  @CsvSource({
    "DISTURBED,100,true,true",
    "DISTURBED,100,false,true",
    "DISTURBED,99,true,false",
    "EXIT_CODE,100,true,false"
  })
  void onlyAnAttemptThatAFetchMayHaveDisturbedRequestsAllFiles(
      Termination.Cause cause, long fetchMs, boolean hasFetchEnded, boolean expected) {
    var nowNanos = new AtomicLong();
    var calls = new HeldCalls(_ -> {}, nowNanos::get);

    calls.beginFetch();
    nowNanos.addAndGet(Duration.ofMillis(fetchMs).toNanos());
    if (hasFetchEnded) {
      calls.endFetch();
      nowNanos.addAndGet(Duration.ofHours(1).toNanos());
    }

    Termination termination = Termination.newBuilder().setCause(cause).build();
    assertThat(calls.explainDisturbance(termination).getReadPlaceholder()).isEqualTo(expected);
  }
}
