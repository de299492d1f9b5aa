package dev.freezeframe.coordinator.profile;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.profile.AttemptOutcome;
import dev.freezeframe.api.profile.RunProfile;
import dev.freezeframe.api.profile.Timeline;
import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes a profile in Chrome's trace event format. Each worker is a process and each of its lanes a
 * thread. One more process has the critical path and the reused results.
 */
public final class TraceWriter {
  private static final int RUN_PROCESS_ID = 1;
  private static final int FIRST_WORKER_PROCESS_ID = 2;

  /** The components have the names of the format. Times are in microseconds. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record TraceEvent(
      String name,
      String cat,
      String ph,
      int pid,
      int tid,
      long ts,
      @Nullable Long dur,
      Map<String, ?> args) {}

  private record Track(int processId, String name) {}

  private final SequenceWriter events;
  private final Timeline timeline;
  private final Map<Track, Integer> threadIds = new LinkedHashMap<>();

  private TraceWriter(SequenceWriter events, Timeline timeline) {
    this.events = events;
    this.timeline = timeline;
  }

  public static void writeTrace(RunProfiler profiler, OutputStream output) throws IOException {
    ObjectWriter writer =
        Json.getMapper().writer().without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);
    try (JsonGenerator generator = writer.createGenerator(output)) {
      generator.writeStartObject();
      generator.writeStringField("displayTimeUnit", "ms");
      generator.writeFieldName("traceEvents");
      try (SequenceWriter events = writer.writeValuesAsArray(generator)) {
        new TraceWriter(events, profiler.buildTimeline()).writeEvents(profiler);
      }
      generator.writeEndObject();
    }
  }

  private void writeEvents(RunProfiler profiler) throws IOException {
    RunProfile profile = profiler.buildProfile(/* includesTimeline= */ false);
    long previousEndMs = 0;
    for (RunProfile.CriticalTask task : profile.criticalPath()) {
      long endMs = Math.max(previousEndMs, task.endMs());
      writeSlice(
          new Track(RUN_PROCESS_ID, "critical path"),
          "critical",
          "critical: " + task.task(),
          previousEndMs,
          endMs,
          Map.of());
      previousEndMs = endMs;
    }
    for (Timeline.Marker marker : timeline.markers()) {
      writeSlice(
          new Track(RUN_PROCESS_ID, "epochs"),
          "epoch",
          "epoch " + marker.epoch() + ": " + marker.kind(),
          marker.timeMs(),
          marker.timeMs(),
          Map.of());
    }
    for (Map.Entry<String, Long> reuse : profiler.listReuseTimesMs().entrySet()) {
      writeSlice(
          new Track(RUN_PROCESS_ID, "reused results"),
          "task",
          reuse.getKey(),
          reuse.getValue(),
          reuse.getValue(),
          Map.of("outcome", AttemptOutcome.REUSED));
    }
    for (int index = 0; index < timeline.attempts().task().size(); index++) {
      writeAttempt(timeline.attempts(), index);
    }
    writeTrackNames(profile.run());
  }

  private void writeAttempt(Timeline.AttemptColumns attempts, int index) throws IOException {
    Track track =
        new Track(
            FIRST_WORKER_PROCESS_ID + attempts.worker().get(index),
            "lane " + attempts.lane().get(index));
    long startMs = attempts.startMs().get(index);
    long inputEndMs = attempts.inputEndMs().get(index);
    long executionStartMs = attempts.executionStartMs().get(index);
    long executionEndMs = attempts.executionEndMs().get(index);
    long endMs = attempts.endMs().get(index);
    writeSlice(
        track,
        "task",
        timeline.tasks().get(attempts.task().get(index)),
        startMs,
        endMs,
        Map.of(
            "attempt",
            attempts.attempt().get(index),
            "outcome",
            attempts.outcome().get(index),
            "critical",
            attempts.critical().get(index),
            "queue_ms",
            startMs - attempts.readyMs().get(index) + executionStartMs - inputEndMs,
            "input_ms",
            inputEndMs - startMs,
            "execution_ms",
            executionEndMs - executionStartMs,
            "save_ms",
            endMs - executionEndMs));
    writePhase(track, "prepare inputs", startMs, inputEndMs);
    writePhase(track, "wait for slot", inputEndMs, executionStartMs);
    writePhase(track, "execute command", executionStartMs, executionEndMs);
    writePhase(track, "save outputs", executionEndMs, endMs);
  }

  private void writePhase(Track track, String name, long startMs, long endMs) throws IOException {
    if (endMs > startMs) {
      writeSlice(track, "phase", name, startMs, endMs, Map.of());
    }
  }

  private void writeSlice(
      Track track, String category, String name, long startMs, long endMs, Map<String, ?> arguments)
      throws IOException {
    // As on Linux, Perfetto expects processes and threads to share one range of IDs.
    int nextThreadId = FIRST_WORKER_PROCESS_ID + timeline.workers().size() + threadIds.size();
    events.write(
        new TraceEvent(
            name,
            category,
            "X",
            track.processId(),
            threadIds.computeIfAbsent(track, _ -> nextThreadId),
            TimeUnit.MILLISECONDS.toMicros(startMs),
            TimeUnit.MILLISECONDS.toMicros(endMs - startMs),
            arguments));
  }

  private void writeTrackNames(String run) throws IOException {
    writeMetadata("process_name", RUN_PROCESS_ID, RUN_PROCESS_ID, "run " + run);
    for (int worker = 0; worker < timeline.workers().size(); worker++) {
      int processId = FIRST_WORKER_PROCESS_ID + worker;
      writeMetadata("process_name", processId, processId, timeline.workers().get(worker));
    }
    for (Map.Entry<Track, Integer> thread : threadIds.entrySet()) {
      writeMetadata(
          "thread_name", thread.getKey().processId(), thread.getValue(), thread.getKey().name());
    }
  }

  private void writeMetadata(String key, int processId, int threadId, String value)
      throws IOException {
    events.write(
        new TraceEvent(
            key, "__metadata", "M", processId, threadId, 0, null, Map.of("name", value)));
  }
}
