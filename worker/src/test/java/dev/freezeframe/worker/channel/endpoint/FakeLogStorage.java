package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.SavedChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Log files in memory, whose operations wait until the test runs them. */
final class FakeLogStorage implements LogStorage {
  private record LogKey(AttemptId sender, int receiver) {}

  final List<Runnable> operations = new ArrayList<>();
  boolean failing;

  private final Map<LogKey, ByteString> files = new HashMap<>();

  @Override
  public void writeChunks(AttemptId sender, List<Chunk> chunks, Consumer<Boolean> onWritten) {
    operations.add(
        () -> {
          if (!failing) {
            storeChunks(sender, chunks);
          }
          onWritten.accept(!failing);
        });
  }

  @Override
  public void readSpilled(
      AttemptId sender,
      int receiver,
      long offset,
      int length,
      Consumer<Optional<ByteString>> onRead) {
    ByteString bytes = getFile(sender, receiver).substring((int) offset, (int) offset + length);
    operations.add(() -> onRead.accept(failing ? Optional.empty() : Optional.of(bytes)));
  }

  @Override
  public void readSaved(
      AttemptId sender,
      SavedChannel saved,
      long offset,
      int length,
      Consumer<Optional<ByteString>> onRead) {
    readSpilled(sender, saved.getState().getReceiver(), offset, length, onRead);
  }

  void storeChunks(AttemptId sender, List<Chunk> chunks) {
    for (Chunk chunk : chunks) {
      ByteString file = getFile(sender, chunk.receiver());
      if (chunk.offset() + chunk.records().size() > file.size()) {
        files.put(
            new LogKey(sender, chunk.receiver()),
            file.substring(0, (int) chunk.offset()).concat(chunk.records()));
      }
    }
  }

  ByteString getFile(AttemptId sender, int receiver) {
    return files.getOrDefault(new LogKey(sender, receiver), ByteString.EMPTY);
  }
}
