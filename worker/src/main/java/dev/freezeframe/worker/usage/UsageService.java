package dev.freezeframe.worker.usage;

import dev.freezeframe.protocol.UsageCounter;
import dev.freezeframe.protocol.UsageReply;
import dev.freezeframe.protocol.UsageRequest;
import dev.freezeframe.transport.rpc.MetricsMethods;
import dev.freezeframe.transport.rpc.RpcServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the machine's counters for as long as the process lives, and answers the leader. */
public final class UsageService {
  private static final Logger LOGGER = LoggerFactory.getLogger(UsageService.class);
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMER_INTERVAL = Duration.ofMillis(100);

  private final MachineCounters counters;
  private final UsageHistory history = new UsageHistory();
  private final CpuShareMeter cpuShare = new CpuShareMeter();
  private volatile IntConsumer withheldCpuListener = _ -> {};

  private UsageService(MachineCounters counters) {
    this.counters = counters;
  }

  public static UsageService start(Path dataDirectory, RpcServer server) throws IOException {
    UsageService service = new UsageService(new MachineCounters(dataDirectory));
    server.registerMethod(MetricsMethods.READ_USAGE, (_, request) -> service.readUsage(request));
    Thread.ofPlatform().daemon().name("usage-sampler").start(service::sampleContinuously);
    return service;
  }

  /**
   * {@code listener} gets the higher percentage of {@link CpuShareMeter} and {@link
   * StarvationMeter} after each sample.
   */
  public void setWithheldCpuListener(IntConsumer listener) {
    withheldCpuListener = listener;
  }

  private void sampleContinuously() {
    double runningShare = 1;
    StarvationMeter starvation =
        new StarvationMeter(new DescendantThreads(), Runtime.getRuntime().availableProcessors());
    while (true) {
      try {
        long[] sample = takeSample();
        int withheldPercent =
            cpuShare.recordInterval(
                sample[UsageCounter.USAGE_BUSY_CPU_MS_VALUE],
                sample[UsageCounter.USAGE_STOLEN_CPU_MS_VALUE],
                sample[UsageCounter.USAGE_IDLE_CPU_MS_VALUE],
                runningShare);
        withheldCpuListener.accept(Math.max(withheldPercent, starvation.takeSample()));
      } catch (IOException | UncheckedIOException e) {
        // For example, the process has no free descriptor. The gap is interpolated.
        LOGGER.debug("cannot sample the machine's counters", e);
      }
      try {
        runningShare = sleepAndMeasureRunningShare();
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  /** Sleeps in short steps, since a throttled process completes fewer of them. */
  private static double sleepAndMeasureRunningShare() throws InterruptedException {
    long startNanos = System.nanoTime();
    long requestedNanos = 0;
    while (System.nanoTime() - startNanos < SAMPLE_INTERVAL.toNanos()) {
      Thread.sleep(TIMER_INTERVAL);
      requestedNanos += TIMER_INTERVAL.toNanos();
    }
    return (double) requestedNanos / (System.nanoTime() - startNanos);
  }

  private synchronized long[] takeSample() throws IOException {
    long[] sample = counters.readSample();
    history.addSample(sample);
    return sample;
  }

  private synchronized UsageReply readUsage(UsageRequest request) throws IOException {
    takeSample();
    return UsageReply.newBuilder()
        .addAllWindows(request.getWindowsList().stream().map(history::computeUsage).toList())
        .build();
  }
}
