package dev.freezeframe.simulator;

import dev.freezeframe.artifact.transfer.ReplicaSelector;
import dev.freezeframe.benchmarks.workload.GeneratedTask;
import dev.freezeframe.benchmarks.workload.TaskOption;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.simulator.fleet.ChannelFreeEndpoint;
import dev.freezeframe.worker.attempt.TaskExecution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Fetches, computes and saves as a worker does, on {@link NightlyHardware}. Channels carry nothing:
 * a collector waits until its senders have succeeded.
 */
final class NightlyAttempt extends ChannelFreeEndpoint implements TaskExecution {
  private static final double SETUP_CPU_SECONDS = 0.08;
  private static final double SETUP_CPU_SECONDS_PER_INPUT = 0.00025;
  private static final double COPY_CPU_SECONDS_PER_BYTE = 2.5e-9;
  private static final double STORE_CPU_SECONDS_PER_BYTE = 3e-9;

  /** A command reads its inputs and writes its output within its CPU time, if that suffices. */
  private static final double COMMAND_CPU_SECONDS_PER_BYTE = 1e-9;

  private static final long MIN_TRANSFER_BYTES = 1 << 20;
  private static final int MAX_SLOWDOWN_FACTOR = 5;
  private static final Duration RATE_CHECK_DELAY = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  final AttemptId id;
  final NightlyWorker worker;

  /** Seconds from the run's creation, or NaN. */
  final double assignedSeconds;

  double launchSeconds = Double.NaN;
  double exitSeconds = Double.NaN;
  double savedSeconds = Double.NaN;

  private final NightlyModel model;
  private final NightlyMachine machine;
  private final TaskExecution.Listener listener;
  private final GeneratedTask task;
  private final List<NightlyHardware.Job> jobs = new ArrayList<>();
  private int missingInputCount;
  private Optional<NightlyWorker> abandonedPeer = Optional.empty();
  private boolean isDestroyed;

  NightlyAttempt(
      NightlyModel model, NightlyWorker worker, AttemptId id, TaskExecution.Listener listener) {
    this.model = model;
    this.worker = worker;
    this.id = id;
    this.listener = listener;
    machine = worker.machine;
    task = model.getTask(id.getTask());
    assignedSeconds = model.getSeconds();
    model.attempts.add(this);
  }

  @Override
  public void prepareLaunch(Runnable onPrepared) {
    List<GeneratedTask> producers = task.getProducers();
    // The inputs of a task with a high fan-in are prefetched, and hot ones are reused.
    List<GeneratedTask> fetched =
        producers.stream()
            .filter(producer -> getSizeBytes(producer) >= MIN_TRANSFER_BYTES)
            .toList();
    long copiedBytes =
        fetched.stream()
            .filter(producer -> !model.isHot(producer.getIndex()))
            .mapToLong(NightlyAttempt::getSizeBytes)
            .sum();
    double cpuSeconds =
        SETUP_CPU_SECONDS
            + SETUP_CPU_SECONDS_PER_INPUT * producers.size()
            + COPY_CPU_SECONDS_PER_BYTE * (double) copiedBytes;
    missingInputCount = fetched.size() + 1;
    Runnable onFetched =
        () -> {
          if (--missingInputCount == 0) {
            startComputation(cpuSeconds, NightlyHardware.NORMAL_WEIGHT, onPrepared);
          }
        };
    fetched.forEach(producer -> model.fetchOutput(producer.getIndex(), machine, onFetched));
    onFetched.run();
  }

  @Override
  public void launchCommand(Runnable onLaunched) {
    onLaunched.run();
  }

  @Override
  public void thawProcesses() {
    if (!Double.isNaN(launchSeconds)) {
      return;
    }
    launchSeconds = model.getSeconds();
    listener.onCommandStarted();
    if (isCollector()) {
      awaitSenders();
      return;
    }
    double cpuSeconds =
        Math.max(
            task.getOption(TaskOption.CPU_MS) / 1e3,
            COMMAND_CPU_SECONDS_PER_BYTE * (double) (task.sumInputBytes() + getSizeBytes(task)));
    startComputation(cpuSeconds, model.getCommandWeight(id), this::exitCommand);
  }

  private boolean isCollector() {
    return task.getOption(TaskOption.RECEIVES) > 0;
  }

  private void awaitSenders() {
    if (model.haveSendersSucceeded(id.getTask())) {
      exitCommand();
    } else if (!isDestroyed) {
      worker.schedule(POLL_INTERVAL, this::awaitSenders);
    }
  }

  private void exitCommand() {
    exitSeconds = model.getSeconds();
    listener.onTerminated(Termination.newBuilder().setExitCode(0).build());
  }

  @Override
  public long getReceiveWaitNanos() {
    return isCollector() && !Double.isNaN(launchSeconds)
        ? (long) (1e9 * (model.getSeconds() - launchSeconds))
        : 0;
  }

  @Override
  public void saveResult(Termination termination, Consumer<AttemptResult> onSaved) {
    long sizeBytes = getSizeBytes(task);
    Consumer<NightlyWorker> onReplicated =
        peer -> {
          savedSeconds = model.getSeconds();
          peer.machine.storedOutputs.set(id.getTask());
          AttemptResult.Builder result = AttemptResult.newBuilder().setTermination(termination);
          result
              .getSavedBuilder()
              .addHolders(worker.incarnation)
              .addHolders(peer.incarnation)
              .getBundleBuilder()
              .setId(Identifiers.toBundleId(id))
              .addAllEntries(listOutputs());
          onSaved.accept(result.build());
        };
    startComputation(
        STORE_CPU_SECONDS_PER_BYTE * (double) sizeBytes,
        NightlyHardware.NORMAL_WEIGHT,
        () -> {
          machine.storedOutputs.set(id.getTask());
          if (sizeBytes < ReplicaSelector.MIN_LARGE_UPLOAD_BYTES) {
            sendReplica(Optional.empty(), onReplicated);
          } else {
            listener.onOutputsStored(listOutputs());
            model.locateConsumer(id.getTask(), consumer -> sendReplica(consumer, onReplicated));
          }
        });
  }

  /**
   * As {@link ReplicaSelector} does, it prefers the consumer, and then a fast peer that receives
   * little.
   */
  private void sendReplica(Optional<NightlyWorker> consumer, Consumer<NightlyWorker> onReplicated) {
    if (isDestroyed || !worker.isAlive()) {
      return;
    }
    Optional<NightlyWorker> peer =
        consumer
            .filter(planned -> planned.isAlive() && !planned.machine.equals(machine))
            .or(
                () ->
                    worker.listLivePeers().stream()
                        .filter(other -> !abandonedPeer.equals(Optional.of(other)))
                        .min(
                            Comparator.comparingDouble(
                                other ->
                                    (1 + other.machine.inboundCount / 2.0)
                                        / (100 - other.machine.withheldCpuPercent))));
    if (peer.isEmpty()) {
      worker.schedule(POLL_INTERVAL, () -> sendReplica(Optional.empty(), onReplicated));
    } else {
      startUpload(peer.get(), onReplicated);
    }
  }

  /** One upload is abandoned if it is five times slower than those to the other peers. */
  private void startUpload(NightlyWorker peer, Consumer<NightlyWorker> onReplicated) {
    long sizeBytes = getSizeBytes(task);
    double startSeconds = model.getSeconds();
    NightlyHardware.Job upload =
        model.hardware.startTransfer(
            List.of(machine),
            peer.machine,
            sizeBytes,
            isComplete -> {
              if (!isComplete) {
                sendReplica(Optional.empty(), onReplicated);
                return;
              }
              if (sizeBytes >= ReplicaSelector.MIN_LARGE_UPLOAD_BYTES) {
                worker.uploadRates.put(
                    peer, (double) sizeBytes / (model.getSeconds() - startSeconds));
              }
              onReplicated.accept(peer);
            });
    jobs.add(upload);
    if (sizeBytes < ReplicaSelector.MIN_LARGE_UPLOAD_BYTES || abandonedPeer.isPresent()) {
      return;
    }
    peer.receivedUploads.removeIf(NightlyHardware.Job::hasEnded);
    peer.receivedUploads.add(upload);
    double minRate =
        worker.uploadRates.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(peer))
                .mapToDouble(Map.Entry::getValue)
                .average()
                .orElse(0)
            / MAX_SLOWDOWN_FACTOR
            / peer.receivedUploads.size();
    worker.schedule(
        RATE_CHECK_DELAY,
        () -> {
          double sentBytes = (double) sizeBytes - upload.getRemainingAmount();
          if (!upload.hasEnded() && sentBytes < minRate * RATE_CHECK_DELAY.toSeconds()) {
            upload.cancel();
            abandonedPeer = Optional.of(peer);
            sendReplica(Optional.empty(), onReplicated);
          }
        });
  }

  private List<FileEntry> listOutputs() {
    return List.of(
        FileEntry.newBuilder()
            .setPath(task.getDataPath())
            .setFile(Digest.newBuilder().setSizeBytes(getSizeBytes(task)))
            .build());
  }

  private void startComputation(double cpuSeconds, double weight, Runnable onCompleted) {
    if (!isDestroyed) {
      jobs.add(model.hardware.startComputation(machine, cpuSeconds, weight, onCompleted));
    }
  }

  static long getSizeBytes(GeneratedTask task) {
    return task.getOption(TaskOption.OUTPUT_BYTES);
  }

  @Override
  public void stopProcesses(Runnable onStopped) {
    onStopped.run();
  }

  @Override
  public void killProcesses() {
    throw new IllegalStateException("the nightly has no timeouts");
  }

  @Override
  public void destroySandbox(Runnable onReaped) {
    isDestroyed = true;
    jobs.forEach(NightlyHardware.Job::cancel);
    onReaped.run();
  }
}
