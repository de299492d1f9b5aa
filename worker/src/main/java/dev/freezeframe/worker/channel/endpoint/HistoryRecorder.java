package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.HistoryChunk;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Records the order in which one attempt sends and receives, and uploads it to peers ahead of the
 * messages that it explains. No acknowledgement is awaited: if the end of a history is lost with
 * its worker, the receivers only run again.
 */
final class HistoryRecorder {
  private final WorkerContext context;
  private final HistoryUploads uploads;
  private final AttemptId attempt;

  /** Null unless the attempt is being recorded. */
  private @Nullable HistoryBuffer events;

  private @Nullable HistoryEvent lastEvent;
  private int uploadedBytes;
  private long lastSendNanos;
  private long maxSendIntervalSeconds;

  HistoryRecorder(WorkerContext context, AttemptId attempt) {
    this.context = context;
    this.uploads = context.historyUploads;
    this.attempt = attempt;
  }

  void startRecording() {
    events = new HistoryBuffer();
    lastSendNanos = context.getNanoTime();
    uploads.addRecorder(this);
  }

  void stopRecording() {
    if (events != null) {
      uploads.removeRecorder(this, events.size());
      events = null;
      lastEvent = null;
    }
  }

  void recordSend(int receiver, long count) {
    if (events == null) {
      return;
    }
    long nowNanos = context.getNanoTime();
    long intervalSeconds = TimeUnit.NANOSECONDS.toSeconds(nowNanos - lastSendNanos);
    lastSendNanos = nowNanos;
    if (intervalSeconds > maxSendIntervalSeconds) {
      maxSendIntervalSeconds = intervalSeconds;
      recordEvent(HistoryEvent.Kind.SEND_INTERVAL, 0, intervalSeconds);
    }
    recordEvent(HistoryEvent.Kind.SENT, receiver, count);
  }

  void recordEvent(HistoryEvent.Kind kind, int task, long count) {
    if (lastEvent != null && lastEvent.kind() == kind && lastEvent.task() == task) {
      lastEvent = new HistoryEvent(kind, task, lastEvent.count() + count);
    } else {
      appendLastEvent();
      lastEvent = events == null ? null : new HistoryEvent(kind, task, count);
    }
  }

  /** Must precede each frame that has messages of the attempt. */
  void uploadEvents() {
    appendLastEvent();
    while (events != null && uploadedBytes < events.size()) {
      ByteString chunk = events.copyChunk(uploadedBytes);
      uploads.sendChunk(
          HistoryChunk.newBuilder().setAttempt(attempt).setOffset(uploadedBytes).setEvents(chunk));
      uploadedBytes += chunk.size();
    }
  }

  void repeatUpload() {
    uploadedBytes = 0;
    uploadEvents();
  }

  private void appendLastEvent() {
    if (events != null && lastEvent != null) {
      byte[] bytes = lastEvent.encode();
      lastEvent = null;
      if (uploads.tryReserveBytes(bytes.length)) {
        events.writeBytes(bytes);
      } else {
        stopRecording();
      }
    }
  }
}
