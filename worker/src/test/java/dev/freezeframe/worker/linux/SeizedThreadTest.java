package dev.freezeframe.worker.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class SeizedThreadTest {
  private static final String PRINT_SECONDARY_THREAD_ID =
      """
      import signal, threading
      thread = threading.Thread(target=signal.pause)
      thread.start()
      print(thread.native_id, flush=True)
      """;

  /** Until the tracer has reaped the thread, the kernel does not report the exit of its process. */
  @Test
  void reapsAKilledSecondaryThreadOfTheWorkersChild() throws Exception {
    Process child = new ProcessBuilder("python3", "-c", PRINT_SECONDARY_THREAD_ID).start();
    // The exit of the tracer thread would release its tracee too.
    try (ExecutorService tracer = Executors.newSingleThreadExecutor()) {
      int threadId = Integer.parseInt(child.inputReader().readLine());
      SeizedThread thread =
          tracer.submit(() -> SeizedThread.tryInterrupt(threadId)).get().orElseThrow();
      tracer.submit(thread::waitForStop).get();
      child.destroyForcibly();

      tracer.submit(thread::release).get();

      assertThat(Path.of("/proc", Long.toString(child.pid()), "task", Integer.toString(threadId)))
          .doesNotExist();
      assertThat(child.waitFor()).isEqualTo(128 + Signal.KILL.getNumber());
    } finally {
      child.destroyForcibly();
    }
  }
}
