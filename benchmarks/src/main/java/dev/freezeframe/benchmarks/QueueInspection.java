package dev.freezeframe.benchmarks;

import dev.freezeframe.api.inspection.ChannelInfo;
import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.run.Freeze;
import dev.freezeframe.benchmarks.run.Stopwatch;
import dev.freezeframe.benchmarks.workload.GeneratedTask;
import dev.freezeframe.benchmarks.workload.LiveWorkloadGenerator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Times the inspection of a frozen all-live run, and records its queue depth. */
final class QueueInspection {
  private static final int SAMPLE_COUNT = 20;
  private static final Duration THAW_DELAY = Duration.ofMillis(500);

  private QueueInspection() {}

  static void measureInspection(BenchmarkRun run, Figures figures) throws InterruptedException {
    List<String> taskIds =
        run.getWorkload().getLiveTasks().stream().map(GeneratedTask::getId).toList();
    List<String> sampledTaskIds =
        IntStream.range(0, SAMPLE_COUNT)
            .mapToObj(index -> taskIds.get(index * taskIds.size() / SAMPLE_COUNT))
            .toList();
    Figures section = figures.getSection("inspection");
    runWhileFrozen(
        run,
        () ->
            section.putDistribution(
                "task_ms",
                sampledTaskIds,
                taskId -> Stopwatch.measureMs(() -> run.inspectTask(taskId))));

    List<Long> queueDepths = new ArrayList<>();
    List<Double> pageTimesMs = new ArrayList<>();
    for (String receiver : taskIds.subList(0, LiveWorkloadGenerator.HOT_RECEIVER_COUNT)) {
      runWhileFrozen(
          run,
          () -> {
            List<ChannelInfo> channels = run.listInboundChannels(receiver);
            queueDepths.add(channels.stream().mapToLong(QueueInspection::countInFlight).sum());
            ChannelInfo deepest =
                Collections.max(channels, Comparator.comparingLong(QueueInspection::countInFlight));
            pageTimesMs.add(Stopwatch.measureMs(() -> run.readFirstMessagePage(deepest)));
          });
    }
    if (!queueDepths.isEmpty()) {
      section.putDistribution("first_message_page_ms", pageTimesMs, timeMs -> timeMs);
      figures.getSection("load").putCount("hot_receiver_queue_depth", Collections.min(queueDepths));
    }
  }

  /** Each step has a freeze of its own, because one of over 2 s reruns tasks that read a clock. */
  private static void runWhileFrozen(BenchmarkRun run, Runnable step) throws InterruptedException {
    Freeze freeze = run.pauseRun();
    if (!freeze.isMiss()) {
      step.run();
    }
    run.holdAndResume(freeze);
    Thread.sleep(THAW_DELAY);
  }

  private static long countInFlight(ChannelInfo channel) {
    return Objects.requireNonNullElse(channel.inFlight(), 0L);
  }
}
