package dev.freezeframe.worker.usage;

import dev.freezeframe.protocol.UsageReply;
import dev.freezeframe.protocol.UsageRequest;
import dev.freezeframe.transport.rpc.MetricsMethods;
import dev.freezeframe.transport.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the machine's counters for as long as the process lives, and answers the leader. */
public final class UsageService {
  private static final Logger LOGGER = LoggerFactory.getLogger(UsageService.class);
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final MachineCounters counters;
  private final UsageHistory history = new UsageHistory();

  private UsageService(MachineCounters counters) {
    this.counters = counters;
  }

  public static void start(Path dataDirectory, RpcServer server) throws IOException {
    UsageService service = new UsageService(new MachineCounters(dataDirectory));
    server.registerMethod(MetricsMethods.READ_USAGE, (_, request) -> service.readUsage(request));
    Thread.ofPlatform().daemon().name("usage-sampler").start(service::sampleContinuously);
  }

  private void sampleContinuously() {
    while (true) {
      try {
        takeSample();
      } catch (IOException e) {
        // For example, the process has no free descriptor. The gap is interpolated.
        LOGGER.debug("cannot sample the machine's counters", e);
      }
      try {
        Thread.sleep(SAMPLE_INTERVAL);
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private synchronized void takeSample() throws IOException {
    history.addSample(counters.readSample());
  }

  private synchronized UsageReply readUsage(UsageRequest request) throws IOException {
    takeSample();
    return UsageReply.newBuilder()
        .addAllWindows(request.getWindowsList().stream().map(history::computeUsage).toList())
        .build();
  }
}
