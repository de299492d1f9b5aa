package dev.freezeframe.faults.check;

import static dev.freezeframe.faults.history.Event.CommandKind.PAUSE;
import static dev.freezeframe.faults.history.Event.CommandKind.RESTART;
import static dev.freezeframe.faults.history.Event.CommandKind.RESUME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.inspection.ChannelInfo;
import dev.freezeframe.api.inspection.ChannelList;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event;
import dev.freezeframe.faults.history.Event.Artifact;
import dev.freezeframe.faults.history.Event.ArtifactReply;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.Event.CommandReply;
import dev.freezeframe.faults.history.Event.Completion;
import dev.freezeframe.faults.history.Event.CutReply;
import dev.freezeframe.faults.history.Event.EpochCommand;
import dev.freezeframe.faults.history.Event.HolderReply;
import dev.freezeframe.faults.history.Event.Holders;
import dev.freezeframe.faults.history.Event.Outcome;
import dev.freezeframe.faults.history.Event.PayloadRange;
import dev.freezeframe.faults.history.Event.QueueReply;
import dev.freezeframe.faults.history.Event.StatusReply;
import dev.freezeframe.faults.history.Event.Submission;
import dev.freezeframe.faults.history.EventLog;
import dev.freezeframe.faults.history.History;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.RunKind;
import dev.freezeframe.faults.history.Stamp;
import dev.freezeframe.faults.history.TaskSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A correct history on three machines with different clocks, whose named parts a test can replace.
 *
 * <p>The task {@code source} sends to {@code sink}, {@code link} reads the output of {@code
 * source}, and {@code other} is unrelated. The run is frozen from time 1000 to 2000, and {@code
 * source} is restarted at 4000.
 */
final class SampleHistory {
  static final String RUN = "r-1";
  private static final long TICK_MS = 50;
  private static final long STOP_TOLERANCE_MS = 500;

  final Map<String, Event> events = new LinkedHashMap<>();

  final List<String> linkProducers = new ArrayList<>(List.of("source"));
  final Set<String> staleTasks = new HashSet<>();
  final Set<String> suspendedMachines = new HashSet<>();

  /** The lines of each record file, by stamp, with times on the driver's clock. */
  final Map<String, String> records = new LinkedHashMap<>();

  /** The tasks, or single stamps, that execute on machine-2 instead of machine-1. */
  final Set<String> remoteTasks = new HashSet<>(Set.of("sink"));

  int outputBytes = 10;
  private String restartedTask = "source";

  SampleHistory() {
    records.put(
        "source.1.11",
        """
        HEARTBEAT -.0.0 1 9 100 950
        SENT sink.0.0 1 5 100 950
        HEARTBEAT -.0.0 10 19 2050 2500
        SENT sink.0.0 6 8 2050 2400
        """);
    records.put(
        "sink.1.21",
        """
        HEARTBEAT -.0.0 1 9 100 950
        RECEIVED source.1.11 1 3 150 900
        HEARTBEAT -.0.0 10 19 2050 4050
        RECEIVED source.1.11 4 8 2050 2500
        """);
    records.put("source.2.12", "HEARTBEAT -.0.0 1 9 4200 4600\nSENT sink.0.0 1 8 4200 4500\n");
    records.put("sink.2.22", "HEARTBEAT -.0.0 1 9 4800 4900\nRECEIVED source.2.12 1 8 4800 4900\n");
    records.put("link.1.31", "HEARTBEAT -.0.0 1 2 4800 4900\nINPUT source.2.12 1 1 4800 4800\n");
    records.put("other.1.41", "HEARTBEAT -.0.0 1 2 100 200\n");

    putSubmission(false, List.of());
    putCommand("pause", 900, PAUSE, 0, Outcome.ACKNOWLEDGED, 1);
    putStatus("frozen", 900, 1, RunState.FROZEN);
    putCut("cut", 5, 3);
    putQueue(4, 5);
    putCommand("resume", 2000, RESUME, 1, Outcome.ACKNOWLEDGED, 2);
    putListing(3000, "source.1.11");
    putRestart(Outcome.ACKNOWLEDGED, "source", "sink");
    putCompletion("link.1.31", "other.1.41");
  }

  /** {@code sourceFiles} are read by the task {@code source}. */
  void putSubmission(boolean isNinja, List<String> sourceFiles) {
    putSubmission(isNinja ? RunKind.NINJA : RunKind.WORKFLOW, sourceFiles);
  }

  void putSubmission(RunKind kind, List<String> sourceFiles) {
    events.put(
        "submission",
        new Submission(
            RUN,
            createInterval(0),
            TICK_MS,
            kind,
            List.of(
                createTask("source", sourceFiles, List.of("sink")),
                createTask("sink", List.of(), List.of()),
                createTask("link", List.copyOf(linkProducers), List.of()),
                createTask("other", List.of(), List.of()))));
  }

  /** Makes the run a Ninja build whose restart replaces a header that only {@code source} reads. */
  void replaceHeader() {
    putSubmission(true, List.of(TaskSpec.SOURCE));
    appendLine("source.1.11", "INPUT source-file.0.0 1 1 100 100");
    appendLine("source.2.12", "INPUT source-file.3.0 1 1 4200 4200");
    restartedTask = TaskSpec.SOURCE;
    putRestart(Outcome.ACKNOWLEDGED, "source", "sink");
  }

  void appendLine(String stamp, String line) {
    records.merge(stamp, line + "\n", String::concat);
  }

  void replaceText(String stamp, String oldText, String newText) {
    assertThat(records.get(stamp)).contains(oldText);
    records.put(stamp, records.get(stamp).replace(oldText, newText));
  }

  void putCommand(
      String id, long startMs, CommandKind kind, long expectedEpoch, Outcome outcome, long epoch) {
    events.put(
        id,
        new CommandReply(
            RUN,
            createInterval(startMs),
            new EpochCommand(kind, id, expectedEpoch, ""),
            outcome,
            epoch,
            List.of(),
            Set.of()));
  }

  void putRestart(Outcome outcome, String... supersededTasks) {
    events.put(
        "restart",
        new CommandReply(
            RUN,
            createInterval(4000),
            new EpochCommand(RESTART, "restart", 2, restartedTask),
            outcome,
            3,
            Stream.of(supersededTasks).map(task -> new Attempt(task, 1)).toList(),
            Set.copyOf(staleTasks)));
  }

  void putStatus(String name, long startMs, long epoch, RunState state, Attempt... missing) {
    events.put(
        name,
        new StatusReply(RUN, createInterval(startMs), epoch, state, Set.of(missing), Set.of(), 1));
  }

  void putCut(String name, long sent, long received) {
    events.put(
        name,
        new CutReply(
            RUN,
            new ChannelList(1, true, false, List.of(createChannel(sent, received)), List.of())));
  }

  void putQueue(long firstSequence, long lastSequence) {
    events.put(
        "queue",
        new QueueReply(
            RUN,
            1,
            createChannel(5, 3),
            List.of(new PayloadRange(Stamp.parse("source.1.11"), firstSequence, lastSequence))));
  }

  void putListing(long startMs, String stamp) {
    events.put("listing", new ArtifactReply(RUN, createInterval(startMs), createArtifacts(stamp)));
  }

  /** Locates the output of the first attempt of {@code source}. */
  void putHolders(long startMs, String... machines) {
    events.put(
        "holders",
        new HolderReply(
            RUN,
            createInterval(startMs),
            List.of(new Holders(new Attempt("source", 1), Set.of(machines)))));
  }

  /** Lets a second attempt of the unrelated task produce its final output. */
  void rerunUnrelatedTask() {
    records.put("other.2.42", "HEARTBEAT -.0.0 1 2 4800 4900\n");
    putCompletion("link.1.31", "other.2.42");
  }

  Report checkHistory(Path directory) throws IOException {
    try (EventLog log = new EventLog(createRecordDirectory(directory, "driver", 0))) {
      events.values().forEach(log::appendEvent);
    }
    for (Map.Entry<String, String> record : records.entrySet()) {
      boolean isRemote =
          remoteTasks.contains(record.getKey())
              || remoteTasks.contains(Stamp.parse(record.getKey()).attempt().task());
      long clockShiftMs = isRemote ? 70_000 : 900_000;
      Path runDirectory =
          createRecordDirectory(directory, isRemote ? "machine-2" : "machine-1", clockShiftMs)
              .resolve(RUN);
      Files.write(
          Files.createDirectories(runDirectory).resolve(record.getKey()),
          record.getValue().lines().map(line -> shiftTimes(line, clockShiftMs)).toList());
    }
    return HistoryChecker.checkHistory(
        History.read(directory),
        HistoryChecker.DEFAULT_CLOCK_TOLERANCE_MS,
        STOP_TOLERANCE_MS,
        suspendedMachines);
  }

  void putCompletion(String linkStamp, String otherStamp) {
    events.put(
        "completion",
        new Completion(
            RUN,
            createInterval(6000),
            Map.of(0L, "submit", 1L, "pause", 2L, "resume", 3L, "restart"),
            1,
            createArtifacts("source.2.12", "sink.2.22", linkStamp, otherStamp)));
  }

  private static Path createRecordDirectory(Path root, String machine, long clockShiftMs)
      throws IOException {
    Path directory = Files.createDirectories(root.resolve(machine));
    Files.write(
        directory.resolve("anchor.json"), Json.toBytes(new ClockAnchor(1, machine, -clockShiftMs)));
    return directory;
  }

  private static String shiftTimes(String line, long shiftMs) {
    String[] fields = line.split(" ", -1);
    for (int index = fields.length - 2; index < fields.length; index++) {
      fields[index] = Long.toString(Long.parseLong(fields[index]) + shiftMs);
    }
    return String.join(" ", fields);
  }

  static Interval createInterval(long startMs) {
    return new Interval(startMs, startMs + 100);
  }

  private TaskSpec createTask(String name, List<String> producers, List<String> receivers) {
    return new TaskSpec(name, producers, receivers, 8, 1, true, outputBytes);
  }

  private static ChannelInfo createChannel(long sent, long received) {
    return new ChannelInfo("source", 1, "sink", 1, sent, received, sent - received, null);
  }

  List<Artifact> createArtifacts(String... stamps) {
    return Stream.of(stamps)
        .map(Stamp::parse)
        .map(stamp -> new Artifact(stamp.attempt(), stamp.computeArtifactDigest(outputBytes)))
        .toList();
  }
}
