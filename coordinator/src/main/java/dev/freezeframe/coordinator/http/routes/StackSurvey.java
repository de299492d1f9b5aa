package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.task.Backtrace;
import dev.freezeframe.api.task.MergedBacktrace;
import dev.freezeframe.api.task.StackMerger;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.inspection.TaskStatuses;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptStacks;
import dev.freezeframe.protocol.TaskGlob;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.DebugMethods;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;

/** One request for the stacks of a paused run's live tasks. */
final class StackSurvey {
  /** Each call takes one of the worker's 32 permits for debugging. */
  private static final int MAX_CALLS_PER_WORKER = 8;

  private static final int MAX_CONCURRENT_CALLS = 1024;

  private final RpcClient rpcClient;
  private final RunReport report;
  private final StackMerger merger;
  private final RpcMethod<AttemptId, AttemptStacks> method;
  private final long deadlineNanos;
  private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALLS);

  StackSurvey(
      RpcClient rpcClient,
      RunReport report,
      Duration timeout,
      boolean keepsBacktraces,
      boolean usesGdb) {
    this.rpcClient = rpcClient;
    this.report = report;
    this.merger = new StackMerger(keepsBacktraces);
    this.method = usesGdb ? DebugMethods.BACKTRACE : DebugMethods.FUNCTION_BACKTRACE;
    this.deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  MergedBacktrace collectStacks(String glob, Map<WorkerId, WorkerState> workers)
      throws InterruptedException {
    RunView run = report.run();
    TaskStatuses statuses = new TaskStatuses(report);
    Map<WorkerState, List<Integer>> tasksByWorker = new HashMap<>();
    for (int task = 0; task < run.tasks().size(); task++) {
      String name = run.graph().getTaskName(task);
      TaskStatus status = statuses.getStatus(task);
      if (status == TaskStatus.PENDING
          || run.tasks().get(task).getPhase() != TaskState.Phase.ASSIGNED
          || !TaskGlob.matches(glob, name)) {
        continue;
      }
      WorkerState worker = workers.get(WorkerId.of(run.tasks().get(task).getCurrent().getWorker()));
      if (worker == null || status == TaskStatus.LOST) {
        merger.addUnreadTask(name, "the task is lost");
      } else if (status == TaskStatus.FROZEN) {
        tasksByWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(task);
      } else {
        merger.addUnreadTask(name, "the task is not frozen");
      }
    }
    ParallelTasks.runAll(
        tasksByWorker.entrySet(),
        MAX_CONCURRENT_CALLS,
        entry -> readWorker(entry.getKey().getRegistration(), entry.getValue()));
    return merger.buildResult(run.header().getEpoch());
  }

  private void readWorker(WorkerDescriptor worker, List<Integer> tasks)
      throws InterruptedException {
    AtomicReference<Optional<String>> connectionError = new AtomicReference<>(Optional.empty());
    ParallelTasks.runAll(
        tasks,
        Math.clamp(2L * worker.getSlots(), 1, MAX_CALLS_PER_WORKER),
        task -> {
          String name = report.run().graph().getTaskName(task);
          Optional<String> knownError = Objects.requireNonNull(connectionError.get());
          if (knownError.isPresent()) {
            merger.addUnreadTask(name, knownError.get());
            return;
          }
          callPermits.acquire();
          try {
            merger.addBacktrace(readTask(worker, task));
          } catch (RpcException e) {
            String error = describeError(worker, e);
            merger.addUnreadTask(name, error);
            if (e.getCode() == RpcErrorCode.UNAVAILABLE) {
              connectionError.set(Optional.of(error));
            }
          } finally {
            callPermits.release();
          }
        });
  }

  private Backtrace readTask(WorkerDescriptor worker, int task) throws RpcException {
    Duration remainingTime = Duration.ofNanos(deadlineNanos - System.nanoTime());
    if (!remainingTime.isPositive()) {
      throw new RpcException(RpcErrorCode.TIMEOUT, "the deadline has passed");
    }
    AttemptId attempt = report.run().getCurrentAttempt(task);
    return DebugRoutes.createBacktrace(
        report.run().graph().getTaskName(task),
        attempt,
        rpcClient.call(
            NodeAddress.of(worker.getAddress()),
            method,
            attempt,
            Collections.min(List.of(remainingTime, DebugMethods.BACKTRACE_TIMEOUT))));
  }

  private static String describeError(WorkerDescriptor worker, RpcException error) {
    String workerName = "worker " + worker.getIncarnation().getWorker();
    return switch (error.getCode()) {
      case UNAVAILABLE -> workerName + " is unreachable";
      case TIMEOUT -> workerName + " did not read the stacks within the timeout";
      default -> error.getMessage();
    };
  }
}
