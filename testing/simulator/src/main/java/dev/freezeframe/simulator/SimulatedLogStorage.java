package dev.freezeframe.simulator;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.SavedChannel;
import dev.freezeframe.worker.channel.endpoint.LogStorage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** One worker's channel log files, in memory. */
final class SimulatedLogStorage implements LogStorage {
  private final Simulation simulation;
  private final SimulatedProcess process;
  private final Map<LogName, ByteString> spilledLogs = new HashMap<>();

  private record LogName(AttemptId sender, int receiver) {}

  SimulatedLogStorage(Simulation simulation, SimulatedProcess process) {
    this.simulation = simulation;
    this.process = process;
  }

  ByteString getLog(AttemptId sender, int receiver) {
    return spilledLogs.getOrDefault(new LogName(sender, receiver), ByteString.EMPTY);
  }

  @Override
  public void writeChunks(AttemptId sender, List<Chunk> chunks, Consumer<Boolean> onWritten) {
    for (Chunk chunk : chunks) {
      ByteString prefix = getLog(sender, chunk.receiver()).substring(0, (int) chunk.offset());
      spilledLogs.put(new LogName(sender, chunk.receiver()), prefix.concat(chunk.records()));
    }
    process.schedule(simulation.drawIoDelay(), () -> onWritten.accept(true));
  }

  @Override
  public void readSpilled(
      AttemptId sender,
      int receiver,
      long offset,
      int length,
      Consumer<Optional<ByteString>> onRead) {
    completeRead(Optional.of(getLog(sender, receiver)), (int) offset, length, onRead);
  }

  @Override
  public void readSaved(
      AttemptId sender,
      SavedChannel saved,
      long offset,
      int length,
      Consumer<Optional<ByteString>> onRead) {
    Optional<ByteString> log =
        simulation
            .disks
            .fetchBundle(sender, process)
            .map(logs -> logs.get(saved.getState().getReceiver()));
    completeRead(log, (int) offset, length, onRead);
  }

  private void completeRead(
      Optional<ByteString> log, int offset, int length, Consumer<Optional<ByteString>> onRead) {
    process.schedule(
        simulation.drawIoDelay(),
        () -> onRead.accept(log.map(bytes -> bytes.substring(offset, offset + length))));
  }
}
