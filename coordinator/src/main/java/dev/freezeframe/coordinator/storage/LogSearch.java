package dev.freezeframe.coordinator.storage;

import dev.freezeframe.api.storage.LogMatches;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.LogSearchReply;
import dev.freezeframe.protocol.LogSearchRequest;
import dev.freezeframe.protocol.TaskGlob;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One search in the logs of a run. Each worker searches logs that it holds, in the order of the
 * tasks.
 */
final class LogSearch {
  private static final int MAX_CONCURRENT_CALLS = 64;

  /** A call must end within its timeout even if the pattern is slow. */
  private static final long MAX_BATCH_BYTES = 32 << 20;

  /** Limits the number of logs in a batch. */
  private static final long MIN_LOG_BYTES = 16 << 10;

  /** The assumed size of a log that is still being written. */
  private static final long LIVE_LOG_BYTES = 2 << 20;

  /** The search of one log. It has ended when no holder remains. */
  private static final class Item {
    final LogLocation location;
    final Deque<WorkerAddress> remainingHolders;
    LogSearchReply.Result result = createFailure("every copy is lost");

    Item(LogLocation location, List<WorkerAddress> holders) {
      this.location = location;
      this.remainingHolders = new ArrayDeque<>(holders);
    }
  }

  private final StorageClient client;
  private final RunView run;
  private final String pattern;
  private final int maxLineCount;
  private final Map<Integer, Item> itemsByTask = new TreeMap<>();

  LogSearch(StorageClient client, RunView run, String pattern, int maxLineCount) {
    this.client = client;
    this.run = run;
    this.pattern = pattern;
    this.maxLineCount = maxLineCount;
  }

  LogMatches searchLogs(Optional<String> glob, Map<WorkerId, WorkerState> workers)
      throws InterruptedException {
    int selectedCount = 0;
    for (int task = 0; task < run.tasks().size(); task++) {
      if (glob.isPresent() && !TaskGlob.matches(glob.get(), run.graph().getTaskName(task))) {
        continue;
      }
      selectedCount++;
      Optional<LogLocation> location =
          LogLocation.findLog(run, task, LogLocation.getDefaultAttempt(run, run.tasks().get(task)));
      if (location.isPresent()) {
        itemsByTask.put(
            task,
            new Item(
                location.get(),
                client.sortByHealth(Holders.resolveAddresses(location.get().holders(), workers))));
      }
    }
    for (var groups = groupByNextHolder(); !groups.isEmpty(); groups = groupByNextHolder()) {
      ParallelTasks.runAll(
          groups.entrySet(),
          MAX_CONCURRENT_CALLS,
          group -> searchOnWorker(group.getKey(), group.getValue()));
    }
    return collectMatches(selectedCount);
  }

  private Map<WorkerAddress, List<Item>> groupByNextHolder() {
    Map<WorkerAddress, List<Item>> groups = new HashMap<>();
    for (Item item : itemsByTask.values()) {
      if (!item.remainingHolders.isEmpty()) {
        groups.computeIfAbsent(item.remainingHolders.remove(), _ -> new ArrayList<>()).add(item);
      }
    }
    return groups;
  }

  private void searchOnWorker(WorkerAddress worker, List<Item> items) {
    int remainingLineCount = maxLineCount;
    int index = 0;
    try {
      while (index < items.size()) {
        LogSearchRequest request =
            createRequest(items.subList(index, items.size()), remainingLineCount);
        for (LogSearchReply.Result result : client.searchLogs(worker, request).getResultsList()) {
          Item item = items.get(index++);
          item.result = result;
          remainingLineCount -= result.getLinesCount();
          if (result.getError().isEmpty()) {
            item.remainingHolders.clear();
          }
        }
      }
    } catch (IOException e) {
      LogSearchReply.Result failure = createFailure(worker.getWorker() + ": " + e.getMessage());
      items.subList(index, items.size()).forEach(item -> item.result = failure);
    }
  }

  /** Returns a request for the first of {@code items}, and as many further ones as fit a batch. */
  private LogSearchRequest createRequest(List<Item> items, int lineCount) {
    LogSearchRequest.Builder request =
        LogSearchRequest.newBuilder().setPattern(pattern).setMaxLineCount(lineCount);
    long batchBytes = 0;
    for (int index = 0; index < items.size() && batchBytes < MAX_BATCH_BYTES; index++) {
      var log = items.get(index).location.request();
      request.addLogs(log);
      batchBytes +=
          log.hasSaved() ? Math.max(MIN_LOG_BYTES, log.getSaved().getSizeBytes()) : LIVE_LOG_BYTES;
    }
    return request.build();
  }

  private LogMatches collectMatches(int selectedCount) {
    List<LogMatches.TaskMatches> matches = new ArrayList<>();
    List<LogMatches.UnsearchedTask> unsearched = new ArrayList<>();
    int remainingLineCount = maxLineCount;
    for (Map.Entry<Integer, Item> entry : itemsByTask.entrySet()) {
      String task = run.graph().getTaskName(entry.getKey());
      LogSearchReply.Result result = entry.getValue().result;
      if (!result.getError().isEmpty()) {
        unsearched.add(new LogMatches.UnsearchedTask(task, result.getError()));
      } else if (result.getMatchCount() > 0) {
        List<LogMatches.Line> lines =
            result.getLinesList().stream()
                .limit(remainingLineCount)
                .map(line -> new LogMatches.Line(line.getNumber(), line.getText()))
                .toList();
        remainingLineCount -= lines.size();
        int attempt = entry.getValue().location.request().getAttempt().getNumber();
        matches.add(new LogMatches.TaskMatches(task, attempt, result.getMatchCount(), lines));
      }
    }
    return new LogMatches(selectedCount - unsearched.size(), matches, unsearched);
  }

  private static LogSearchReply.Result createFailure(String error) {
    return LogSearchReply.Result.newBuilder().setError(error).build();
  }
}
