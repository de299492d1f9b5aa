package dev.freezeframe.faults.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.faults.load.Driver;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;

/** Prints each fault for an operator or a script to apply, and reads a line as the confirmation. */
public final class PromptedFaults implements Faults {
  private final BufferedReader confirmations =
      new BufferedReader(new InputStreamReader(System.in, UTF_8));

  @Override
  public void isolateMachines(List<String> machines) throws IOException {
    requestFault("partition " + String.join(", ", machines) + " from all other machines");
  }

  @Override
  public void separateReplicas() throws IOException {
    requestFault("partition the replicas from each other");
  }

  @Override
  public void healPartitions() throws IOException {
    requestFault("heal the partition");
  }

  @Override
  public void prepareBursts(List<String> machines) throws IOException {
    requestFault(
        "create the file 'prepare-burst' in the record directory of "
            + String.join(", ", machines)
            + " and wait until it is deleted");
  }

  @Override
  public void requestBursts(List<String> machines) throws IOException {
    requestFault(
        "create the file 'burst' in the record directory of "
            + String.join(", ", machines)
            + " and wait 5 s");
  }

  @Override
  public void throttleMachine(String machine, Duration duration) throws IOException {
    requestFault(
        "for %d s, stop the workers of %s 80%% of the time, and keep a file 'slow' in its record directory"
            .formatted(duration.toSeconds(), machine));
  }

  @Override
  public void crashReplica(String nodeId) throws IOException {
    requestFault("kill the leader, " + nodeId + ", and start it again");
  }

  @Override
  public void applyRandomFaults() throws IOException {
    requestFault("apply any faults, and undo them");
  }

  private void requestFault(String instruction) throws IOException {
    Driver.printProgress("FAULT: " + instruction + ", then press Enter");
    if (confirmations.readLine() == null) {
      throw new IOException("standard input ended before the confirmation of: " + instruction);
    }
  }
}
