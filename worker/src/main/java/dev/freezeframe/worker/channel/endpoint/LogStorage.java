package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.SavedChannel;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The files of channel logs. No method blocks. Each calls back once, on any thread but not from
 * within the call. A read yields exactly {@code length} bytes, or nothing if it failed.
 */
public interface LogStorage {
  /** Records at an offset of the log of the channel to {@code receiver}. */
  record Chunk(int receiver, long offset, ByteString records) {}

  /** Writes the chunks, some perhaps again, and calls back with whether all were written. */
  void writeChunks(AttemptId sender, List<Chunk> chunks, Consumer<Boolean> onWritten);

  /** Reads bytes that {@link #writeChunks} has written. */
  void readSpilled(
      AttemptId sender,
      int receiver,
      long offset,
      int length,
      Consumer<Optional<ByteString>> onRead);

  /** Reads from the log of a finished sender. */
  void readSaved(
      AttemptId sender,
      SavedChannel saved,
      long offset,
      int length,
      Consumer<Optional<ByteString>> onRead);
}
