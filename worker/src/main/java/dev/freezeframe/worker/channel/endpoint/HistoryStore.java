package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.HistoryChunk;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;

/** Keeps the histories of other workers in memory, and evicts those that grew least recently. */
final class HistoryStore {
  private static final long MAX_TOTAL_BYTES = 32 << 20;

  /** The heap that an entry or an early chunk occupies besides its events. */
  private static final int OVERHEAD_BYTES = 256;

  /** More chunks behind a gap show that the gap is a loss or an eviction, and not a reordering. */
  private static final int MAX_EARLY_CHUNK_COUNT = 64;

  private static final class History {
    final HistoryBuffer events = new HistoryBuffer();
    final NavigableMap<Integer, ByteString> earlyChunksByOffset = new TreeMap<>();

    long getMemoryBytes() {
      long bytes = (long) OVERHEAD_BYTES + events.size();
      for (ByteString chunk : earlyChunksByOffset.values()) {
        bytes += OVERHEAD_BYTES + chunk.size();
      }
      return bytes;
    }

    void addChunk(int offset, ByteString chunk) {
      earlyChunksByOffset.merge(
          offset, chunk, (first, second) -> first.size() > second.size() ? first : second);
      while (!earlyChunksByOffset.isEmpty() && earlyChunksByOffset.firstKey() <= events.size()) {
        int knownBytes = events.size() - earlyChunksByOffset.firstKey();
        ByteString next = earlyChunksByOffset.pollFirstEntry().getValue();
        events.writeBytes(next.substring(Math.min(knownBytes, next.size())).toByteArray());
      }
      if (earlyChunksByOffset.size() > MAX_EARLY_CHUNK_COUNT) {
        earlyChunksByOffset.pollLastEntry();
      }
    }
  }

  private final SequencedMap<AttemptId, History> histories = new LinkedHashMap<>();
  private long totalBytes;

  void storeChunk(HistoryChunk chunk) {
    if (chunk.getEvents().isEmpty() || chunk.getOffset() < 0) {
      return;
    }
    History history = histories.get(chunk.getAttempt());
    if (history == null) {
      history = new History();
    } else {
      totalBytes -= history.getMemoryBytes();
    }
    history.addChunk(chunk.getOffset(), chunk.getEvents());
    histories.putLast(chunk.getAttempt(), history);
    totalBytes += history.getMemoryBytes();
    while (totalBytes > MAX_TOTAL_BYTES) {
      totalBytes -= histories.pollFirstEntry().getValue().getMemoryBytes();
    }
  }

  ChannelData answerRequest(ChannelPull request) {
    HistoryChunk.Builder chunk = request.getHistory().toBuilder();
    History history = histories.get(chunk.getAttempt());
    if (history != null) {
      chunk.setEvents(history.events.copyChunk(chunk.getOffset()));
    }
    return ChannelData.newBuilder()
        .setReceiver(request.getReceiver())
        .setSerial(request.getSerial())
        .setHistory(chunk)
        .build();
  }
}
