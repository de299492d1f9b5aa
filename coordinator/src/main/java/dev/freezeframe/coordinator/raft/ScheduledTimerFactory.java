package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.core.TimerManager;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * SOFAJRaft's timers on scheduled executors, loaded as a service provider. Its default timer wheels
 * each wake up every millisecond.
 */
@SPI(priority = 1)
public final class ScheduledTimerFactory extends DefaultRaftTimerFactory {
  /** Longer than any delay that SOFAJRaft means to pass to its scheduler. */
  private static final long MAX_INTENDED_DELAY_MS = 1000;

  @Override
  public Timer createTimer(String name) {
    var executor =
        new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name(name).daemon().factory());
    executor.setRemoveOnCancelPolicy(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return new ScheduledTimer(executor);
  }

  @Override
  public Scheduler createScheduler(int workerCount, String name) {
    return new TimerManager(1, name) {
      @Override
      public ScheduledFuture<?> schedule(Runnable command, long delay, TimeUnit unit) {
        // A heartbeat's delay is the difference of two wall-clock readings, so a backward jump
        // between them would suspend heartbeats for the length of the jump.
        boolean clockJumped = unit.toMillis(delay) > MAX_INTENDED_DELAY_MS;
        return super.schedule(command, clockJumped ? 0 : delay, unit);
      }
    };
  }

  private record ScheduledTimer(ScheduledExecutorService executor) implements Timer {
    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      var timeout = new CompletableFuture<Timeout>();
      Callable<Timeout> expiration =
          () -> {
            task.run(timeout.join());
            return timeout.join();
          };
      timeout.complete(
          new ScheduledTimeout(this, task, executor.schedule(expiration, delay, unit)));
      return timeout.join();
    }

    @Override
    public Set<Timeout> stop() {
      executor.shutdown();
      return Set.of();
    }
  }

  private record ScheduledTimeout(Timer timer, TimerTask task, Future<?> future)
      implements Timeout {
    @Override
    public boolean isExpired() {
      return future.isDone() && !future.isCancelled();
    }

    @Override
    public boolean isCancelled() {
      return future.isCancelled();
    }

    @Override
    public boolean cancel() {
      return future.cancel(false);
    }
  }
}
