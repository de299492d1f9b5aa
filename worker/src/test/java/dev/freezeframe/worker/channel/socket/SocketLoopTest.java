package dev.freezeframe.worker.channel.socket;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 10, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SocketLoopTest {
  @Test
  void closeCancelsAwaitedAndLaterCalls() throws IOException {
    SocketLoop loop = new SocketLoop();
    Semaphore actionEnd = new Semaphore(0);
    Runnable action =
        () -> {
          loop.close();
          actionEnd.acquireUninterruptibly();
        };

    try {
      assertThatThrownBy(() -> loop.runAndWait(action)).isInstanceOf(CancellationException.class);
      assertThatThrownBy(() -> loop.callAndWait(() -> "late"))
          .isInstanceOf(CancellationException.class);
    } finally {
      actionEnd.release();
    }
  }
}
