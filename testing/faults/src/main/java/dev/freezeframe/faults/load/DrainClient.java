package dev.freezeframe.faults.load;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.cluster.DrainStatus;
import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.Drain;
import dev.freezeframe.faults.history.Interval;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** An operator who drains one machine at a time and returns it to service. */
public final class DrainClient {
  private static final int MAX_DRAINED_MS = 3000;

  private final Driver driver;
  private final FreezeframeClient client;
  private final Random random;

  public DrainClient(Driver driver, Random random) {
    this.driver = driver;
    this.client = driver.getClient();
    this.random = random;
  }

  /** Drains a worker's machine or, less often, the leader's. */
  public void drainRandomMachine() throws InterruptedException {
    List<NodeInfo> workers =
        driver.listNodes().stream().filter(node -> node.role() == NodeInfo.Role.WORKER).toList();
    String machine =
        (random.nextInt(5) == 0 ? driver.findLeader() : workers.get(random.nextInt(workers.size())))
            .machine();
    Driver.printProgress("draining " + machine);
    Driver.retryRequest(() -> client.startDrain(machine));
    try {
      recordDrain(machine);
    } finally {
      Driver.retryRequest(() -> client.undoDrain(machine));
    }
  }

  private void recordDrain(String machine) throws InterruptedException {
    recordListings();
    Drain drain = readDrain(machine);
    try {
      drain =
          Driver.waitForValue(
              machine + " is drained",
              () ->
                  Optional.of(readDrain(machine))
                      .filter(current -> current.state() != DrainStatus.State.DRAINING));
      recordListings();
      Thread.sleep(random.nextInt(MAX_DRAINED_MS));
    } finally {
      driver
          .getLog()
          .appendEvent(
              new Drain(
                  machine,
                  drain.state(),
                  drain.requestMs(),
                  Interval.since(drain.time().startMs())));
    }
  }

  private Drain readDrain(String machine) {
    long requestMs = ClockAnchor.readMonotonicMs();
    DrainStatus status = Driver.retryRequest(() -> client.getDrainStatus(machine));
    return new Drain(
        machine, status.state(), requestMs, Interval.since(ClockAnchor.readMonotonicMs()));
  }

  private void recordListings() {
    for (RecordedRun run : driver.getUndeletedRuns()) {
      try {
        run.getArtifactReader().recordListing();
      } catch (ClientException e) {
        // The run's own client may have deleted it meanwhile.
        if (!e.getError().hasCode(ErrorCode.NOT_FOUND)) {
          throw e;
        }
      }
    }
  }
}
