package dev.freezeframe.client.core;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.MergedBacktrace;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskList;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.DebugClient;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import dev.freezeframe.client.ParallelCalls;
import dev.freezeframe.client.storage.LogClient;
import dev.freezeframe.client.text.Lines;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.client.text.Units;
import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** Saves a paused or finished run as a core file. */
public final class CoreSaver {
  private static final int LOG_TAIL_BYTES = 16 << 10;
  private static final int MAX_CONCURRENT_REQUESTS = 16;

  private final FreezeframeClient client;
  private final String run;

  /**
   * What was saved.
   *
   * @param unreadLogCount how many logs of live and failed tasks could not be read
   * @param unreadStacks as in {@link MergedBacktrace}
   */
  public record Result(
      String file,
      long epoch,
      RunState state,
      long sizeBytes,
      int unreadLogCount,
      List<MergedBacktrace.UnreadTask> unreadStacks) {
    public List<String> formatLines() {
      List<String> lines = new ArrayList<>();
      lines.add(
          "Saved epoch %d (%s) in %s, %s."
              .formatted(epoch, StatusText.formatWords(state), file, Units.formatBytes(sizeBytes)));
      if (unreadLogCount > 0) {
        lines.add(Units.formatCount(unreadLogCount, "log") + " could not be read.");
      }
      lines.addAll(
          Lines.formatSection(
              "Without stacks", unreadStacks, task -> task.task() + ": " + task.error()));
      return lines;
    }
  }

  public CoreSaver(FreezeframeClient client, String run) {
    this.client = client;
    this.run = run;
  }

  /** Replaces {@code file} atomically, and only with parts that are all from one epoch. */
  public Result saveCore(Path file) throws IOException, InterruptedException {
    Path target = file.toAbsolutePath();
    if (Files.exists(target) && !Files.isRegularFile(target, LinkOption.NOFOLLOW_LINKS)) {
      throw new ClientException(ClientException.Kind.REFUSED, file + " is not a regular file");
    }
    Path temporary =
        Files.createTempFile(Files.createDirectories(target.getParent()), ".freezeframe-core-", "");
    try {
      CoreDump.Details details = collectDetails();
      RunStatus status = details.status();
      CoreFile.writeFile(
          temporary,
          details,
          output -> new InspectionClient(client.getConnection()).writeSnapshot(run, output));
      RunStatus later = client.getStatus(run);
      if (later.epoch() != status.epoch() || later.state() != status.state()) {
        throw new ClientException(
            ClientException.Kind.STALE_EPOCH,
            "run " + run + " has changed while epoch " + status.epoch() + " was being saved");
      }
      LocalFiles.syncFile(temporary);
      Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
      return new Result(
          file.toString(),
          status.epoch(),
          status.state(),
          Files.size(target),
          (int) details.logTails().values().stream().filter(tail -> tail.page() == null).count(),
          details.stacks().unread());
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  private CoreDump.Details collectDetails() throws InterruptedException {
    RunStatus status = client.getStatus(run);
    MergedBacktrace functionStacks = readStacks(/* usesGdb= */ false);
    MergedBacktrace stacks = readStacks(/* usesGdb= */ true);
    TaskList tasks = client.listTasks(run, TaskQuery.ALL);
    return new CoreDump.Details(
        Instant.now(),
        status,
        client.getHistory(run),
        tasks,
        stacks,
        functionStacks,
        readLogTails(tasks));
  }

  private MergedBacktrace readStacks(boolean usesGdb) {
    return new DebugClient(client.getConnection())
        .getMergedBacktrace(
            run,
            /* glob= */ null,
            MergedBacktrace.DEFAULT_TIMEOUT,
            /* includesBacktraces= */ true,
            usesGdb);
  }

  private Map<String, CoreDump.LogTail> readLogTails(TaskList tasks) throws InterruptedException {
    Map<String, CoreDump.LogTail> tails = new ConcurrentHashMap<>();
    Queue<String> pending =
        tasks.tasks().stream()
            .filter(
                task -> task.state() != TaskStatus.PENDING && task.state() != TaskStatus.SUCCEEDED)
            .map(TaskInfo::task)
            .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    Callable<Boolean> drainQueue =
        () -> {
          for (String task = pending.poll(); task != null; task = pending.poll()) {
            tails.put(task, readLogTail(task));
          }
          return true;
        };
    ParallelCalls.runAll(Collections.nCopies(MAX_CONCURRENT_REQUESTS, drainQueue))
        .forEach(Future::resultNow);
    return tails;
  }

  private CoreDump.LogTail readLogTail(String task) {
    try {
      return new CoreDump.LogTail(
          new LogClient(client.getConnection())
              .readPage(run, task, OptionalInt.empty(), -LOG_TAIL_BYTES),
          null);
    } catch (ClientException e) {
      return new CoreDump.LogTail(null, e.getMessage());
    }
  }
}
