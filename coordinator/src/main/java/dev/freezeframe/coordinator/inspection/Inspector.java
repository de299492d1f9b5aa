package dev.freezeframe.coordinator.inspection;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.inspection.ChannelList;
import dev.freezeframe.api.inspection.MessagePage;
import dev.freezeframe.api.inspection.MessageRange;
import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.api.inspection.UnavailablePart;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.blocking.RunReports;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.epoch.FreezeStatus;
import dev.freezeframe.coordinator.inspection.MessageFetcher.PageSize;
import dev.freezeframe.coordinator.inspection.PartFetcher.Detail;
import dev.freezeframe.coordinator.reuse.BundleReader;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelEnds;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.transport.rpc.RpcClient;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Answers questions about the tasks and channels of a run: from the cut while it is paused, and
 * from live values otherwise. Methods block, so the control thread does not call them.
 *
 * <p>Workers keep only their latest cut. A read during which a new epoch begins is therefore
 * refused as stale, instead of reporting the parts that it was too late for as unavailable.
 */
public final class Inspector implements MessageRangeFinder {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration RESTART_READ_TIMEOUT = Duration.ofMillis(250);

  /** Selects the messages in flight after {@code afterSequence}, at most {@code limit}. */
  record MessageQuery(
      String sender, String receiver, long afterSequence, int limit, OptionalLong expectedEpoch) {}

  /** Creates a reader for the workers that the cluster has now. */
  public interface BundleReaderFactory {
    BundleReader createBundleReader() throws InterruptedException;
  }

  private final CoordinatorService service;
  private final RpcClient rpc;
  private final BundleReaderFactory readers;

  public Inspector(CoordinatorService service, RpcClient rpc, BundleReaderFactory readers) {
    this.readers = readers;
    this.service = service;
    this.rpc = rpc;
  }

  /**
   * Returns the messages that superseding these attempts replays or discards. It is called before
   * the restart, and omits the attempts of workers that are unreachable or slow.
   */
  @Override
  public List<MessageRange> findMessageRanges(RunView run, List<AttemptId> superseded)
      throws InterruptedException {
    Set<Integer> tasks = new TreeSet<>(superseded.stream().map(AttemptId::getTask).toList());
    List<ChannelEnds> channels = ChannelTable.listChannels(run.graph(), tasks);
    if (channels.isEmpty()) {
      return List.of();
    }
    WorkerDirectory workers = getWorkers();
    RunCut table =
        RunCut.of(
            run,
            RunCut.isLive(run)
                ? FreezeStatus.NONE
                : Futures.await(service.getReport(run.header().getId())).freeze());
    Map<Integer, RunCut.FetchedPart> parts = new HashMap<>();
    List<Integer> readableTasks = new ArrayList<>();
    // A range needs the receiver's counter only if the sender is not superseded.
    for (int task :
        channels.stream()
            .map(ends -> tasks.contains(ends.getSender()) ? ends.getSender() : ends.getReceiver())
            .distinct()
            .toList()) {
      Optional<CutPart> copy = table.copies().findPart(task, Detail.COUNTERS);
      if (copy.isPresent()) {
        parts.put(task, new RunCut.FetchedPart(copy.get(), Optional.empty()));
      } else if (workers
          .findAddress(run.tasks().get(task).getCurrent().getWorker())
          .filter(workers::isReachable)
          .isPresent()) {
        readableTasks.add(task);
      }
    }
    parts.putAll(
        new PartFetcher(rpc, workers, table, Detail.COUNTERS)
            .fetchParts(readableTasks, true, RESTART_READ_TIMEOUT));
    RunCut cut = table.withParts(parts);
    return channels.stream()
        .map(new ChannelTable(cut)::getChannel)
        .flatMap(
            channel -> channel.findRestartRange(cut, tasks.contains(channel.sender())).stream())
        .toList();
  }

  /** Describes a task. One that is missing from a freeze is described by its live values. */
  TaskInspection inspectTask(String runId, String taskName) throws InterruptedException {
    RunCut table = readTaskTable(runId);
    int task = table.run().graph().getTaskIndex(taskName);
    boolean live = RunCut.isLive(table.run()) || table.missingReasons().containsKey(task);
    RunCut cut = readParts(table, getWorkers(), List.of(task), live, Detail.VARIABLES);
    if (live && cut.findEndpoint(task).isEmpty()) {
      // The attempt may have finished since the task table was read.
      RunCut newTable = readTaskTable(runId);
      cut = newTable.findEndpoint(task).isPresent() ? newTable : cut;
    }
    return new TaskInspections(cut, readers.createBundleReader()).describeTask(task);
  }

  /** Lists the channels of the named task, or all channels of the run. */
  ChannelList listChannels(String runId, Optional<String> taskName) throws InterruptedException {
    RunCut table = readTaskTable(runId);
    TaskGraph graph = table.run().graph();
    Set<Integer> tasks =
        taskName.map(graph::getTaskIndex).map(Set::of).orElseGet(() -> listTasks(graph));
    List<ChannelEnds> channels = ChannelTable.listChannels(graph, tasks);
    Set<Integer> ends = listEnds(channels);
    RunCut cut = readCut(table, getWorkers(), ends, Detail.COUNTERS);
    // A task that is missing from the freeze makes the cut incomplete even if it has no channel.
    Set<Integer> requiredTasks = new LinkedHashSet<>(ends);
    tasks.stream().filter(table.missingReasons()::containsKey).forEach(requiredTasks::add);
    List<UnavailablePart> unavailable = cut.listUnavailableParts(requiredTasks);
    boolean live = RunCut.isLive(cut.run());
    return new ChannelList(
        cut.getEpoch().value(),
        !live && unavailable.isEmpty(),
        live,
        channels.stream()
            .map(new ChannelTable(cut)::getChannel)
            .map(channel -> channel.toInfo(cut))
            .toList(),
        unavailable);
  }

  MessagePage listMessages(String runId, MessageQuery query) throws InterruptedException {
    RunCut table = readTaskTable(runId);
    query.expectedEpoch().ifPresent(epoch -> checkEpoch(table.run(), new Epoch(epoch)));
    TaskGraph graph = table.run().graph();
    int sender = graph.getTaskIndex(query.sender());
    int receiver = graph.getTaskIndex(query.receiver());
    if (!graph.getTask(sender).getReceiversList().contains(receiver)) {
      throw new RefusalException(
          RefusalException.Code.NOT_FOUND,
          "task \"%s\" has no channel to \"%s\"".formatted(query.sender(), query.receiver()));
    }
    ChannelEnds ends = Identifiers.createChannelEnds(sender, receiver);
    WorkerDirectory workers = getWorkers();
    RunCut cut = readCut(table, workers, listEnds(List.of(ends)), Detail.COUNTERS);
    MessagePage page =
        new MessageFetcher(rpc, workers, cut)
            .fetchPage(
                new ChannelTable(cut).getChannel(ends),
                query.afterSequence(),
                PageSize.ofCount(query.limit()));
    checkEpochIsCurrent(cut);
    return page;
  }

  /** Reads every part of a run that is paused or finished. Messages are read while writing. */
  Snapshot readSnapshot(String runId) throws InterruptedException {
    RunCut table = readTaskTable(runId);
    if (RunCut.isLive(table.run())) {
      throw new RefusalException(
          RefusalException.Code.INVALID_STATE,
          "run %s is %s and has no cut; pause it first"
              .formatted(runId, RunStates.formatState(table.run().header())));
    }
    Set<Integer> tasks = listTasks(table.run().graph());
    WorkerDirectory workers = getWorkers();
    RunCut cut = readCut(table, workers, tasks, Detail.VARIABLES);
    return output -> {
      JsonGenerator json = Json.getMapper().createGenerator(output);
      json.disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
      SnapshotWriter writer = new SnapshotWriter(cut, new MessageFetcher(rpc, workers, cut), json);
      writer.writeBody(tasks, readers.createBundleReader());
      checkEpochIsCurrent(cut);
      writer.writeEnd();
      json.close();
    };
  }

  /** A cut that is ready to be written. A failure leaves the JSON document unterminated. */
  interface Snapshot {
    void writeJson(OutputStream output) throws IOException, InterruptedException;
  }

  private RunCut readTaskTable(String runId) throws InterruptedException {
    RunView run = Futures.await(service.getRun(runId));
    if (RunStates.isRunning(run.header()) || RunStates.isFinished(run.header())) {
      return RunCut.of(run, FreezeStatus.NONE);
    }
    RunReport report = RunReports.readReport(service, runId);
    return RunCut.of(report.run(), report.freeze());
  }

  private RunCut readCut(RunCut table, WorkerDirectory workers, Set<Integer> tasks, Detail detail)
      throws InterruptedException {
    List<Integer> acknowledgedTasks =
        tasks.stream().filter(task -> !table.missingReasons().containsKey(task)).toList();
    return readParts(table, workers, acknowledgedTasks, RunCut.isLive(table.run()), detail);
  }

  private RunCut readParts(
      RunCut table, WorkerDirectory workers, List<Integer> tasks, boolean live, Detail detail)
      throws InterruptedException {
    var parts = new PartFetcher(rpc, workers, table, detail).fetchParts(tasks, live, READ_TIMEOUT);
    checkEpochIsCurrent(table);
    return table.withParts(parts);
  }

  private void checkEpochIsCurrent(RunCut cut) throws InterruptedException {
    if (!RunCut.isLive(cut.run())) {
      checkEpoch(Futures.await(service.getRun(cut.run().header().getId())), cut.getEpoch());
    }
  }

  private static void checkEpoch(RunView run, Epoch expectedEpoch) {
    if (!run.getEpoch().equals(expectedEpoch)) {
      throw RefusalException.createStaleEpoch(
          "the cut of epoch %s is no longer current".formatted(expectedEpoch),
          run.history().getLast());
    }
  }

  private WorkerDirectory getWorkers() throws InterruptedException {
    return new WorkerDirectory(Futures.await(service.getCluster()));
  }

  private static Set<Integer> listTasks(TaskGraph graph) {
    return new LinkedHashSet<>(IntStream.range(0, graph.getTaskCount()).boxed().toList());
  }

  private static Set<Integer> listEnds(List<ChannelEnds> channels) {
    Set<Integer> tasks = new LinkedHashSet<>();
    for (ChannelEnds channel : channels) {
      tasks.add(channel.getSender());
      tasks.add(channel.getReceiver());
    }
    return tasks;
  }
}
