package dev.freezeframe.worker.sandbox;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Queues the events of a stop request. */
public final class RecordingListener implements StopListener {
  public final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  /** Kept apart from the events, because any stop can be delayed on a loaded machine. */
  public final List<DelayReason> delayReasons = new CopyOnWriteArrayList<>();

  public volatile List<String> blockedCalls = List.of();

  public String takeEvent() throws InterruptedException {
    return events.poll(LauncherFixture.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  @Override
  public void onStopped() {
    events.add("stopped");
  }

  @Override
  public void onBlockedCallsChanged(List<String> descriptions) {
    blockedCalls = descriptions;
  }

  @Override
  public void onStopDelayed(DelayReason reason) {
    delayReasons.add(reason);
  }

  @Override
  public void onContinued() {
    events.add("continued");
  }
}
