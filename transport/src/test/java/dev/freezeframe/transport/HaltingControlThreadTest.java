package dev.freezeframe.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HaltingControlThreadTest {
  @AutoClose("shutdownNow")
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  private final HaltingControlThread thread = new HaltingControlThread(executor);
  private final CompletableFuture<List<String>> result = new CompletableFuture<>();

  @Test
  void urgentActionsOvertakeTheOthersInOrder() throws Exception {
    List<String> names = new ArrayList<>();

    thread.execute(
        () -> {
          thread.execute(() -> result.complete(List.copyOf(names)));
          thread.executeUrgently(() -> names.add("first"));
          thread.executeUrgently(() -> names.add("second"));
          names.add("current");
        });

    assertThat(result.get(1, TimeUnit.MINUTES)).containsExactly("current", "first", "second");
  }

  @Test
  void urgentActionsStarveNoOther() throws Exception {
    thread.executeUrgently(
        () -> {
          thread.execute(() -> result.complete(List.of()));
          repeatUntilDone();
        });

    assertThat(result.get(1, TimeUnit.MINUTES)).isEmpty();
  }

  private void repeatUntilDone() {
    if (!result.isDone()) {
      thread.executeUrgently(this::repeatUntilDone);
    }
  }
}
