package dev.freezeframe.worker.node;

import com.google.protobuf.Message;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Release;
import dev.freezeframe.protocol.Topology;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.transport.HaltingControlThread;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.transport.config.WorkerConfig;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.worker.channel.ChannelService;
import dev.freezeframe.worker.control.WorkerController;
import dev.freezeframe.worker.debug.DebugService;
import dev.freezeframe.worker.execution.CelConditionEvaluator;
import dev.freezeframe.worker.execution.ExecutionService;
import dev.freezeframe.worker.execution.ToolchainGuard;
import dev.freezeframe.worker.execution.WorkerStorage;
import dev.freezeframe.worker.linux.CodeLock;
import dev.freezeframe.worker.linux.DescriptorTable;
import dev.freezeframe.worker.linux.JvmThreads;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.ThreadPriority;
import dev.freezeframe.worker.sandbox.LauncherOptions;
import dev.freezeframe.worker.sandbox.LinuxSandboxLauncher;
import dev.freezeframe.worker.sandbox.SandboxLauncher;
import dev.freezeframe.worker.sandbox.SandboxMode;
import dev.freezeframe.worker.usage.UsageService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One incarnation of a worker. */
public final class WorkerNode implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerNode.class);

  /** Half of the shortest notice that is common for preemptible machines. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration EXIT_REPORT_TIMEOUT = Duration.ofSeconds(2);

  private final Incarnation incarnation;
  private final Path dataDirectory;
  private final Duration watchdogGrace;
  private final HaltingControlThread controlThread;
  private final ControlLinks links;
  private final KnownCoordinators coordinators;
  private final ExecutorService configWriter =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
  private final SandboxLauncher launcher;
  private final WorkerStorage storage;
  private final ChannelService channels;
  private final ExecutionService execution;
  private final DiskStallMonitor diskStalls;
  private final UsageService usage;

  private WorkerNode(
      NodeDirectory directory, WorkerConfig config, Incarnation incarnation, Transport transport)
      throws IOException {
    this.incarnation = incarnation;
    dataDirectory = Files.createDirectories(directory.getDataDirectory());
    DataOwner.claimDirectory(directory, config.cluster().clusterId());
    watchdogGrace = config.cluster().timeouts().watchdogGrace();
    controlThread = new HaltingControlThread(transport.getControlExecutor());
    diskStalls = new DiskStallMonitor(dataDirectory, controlThread);
    coordinators =
        new KnownCoordinators(
            config.cluster().coordinators(), endpoints -> applyCoordinators(directory, endpoints));
    links = new ControlLinks(transport, controlThread, coordinators);
    // First, because it waits until the processes of the previous incarnation are gone.
    launcher = LinuxSandboxLauncher.create(createLauncherOptions(directory, config));
    StartupReserve.releaseSpace(dataDirectory);
    storage = new WorkerStorage(transport, config, incarnation, dataDirectory);
    channels = ChannelService.start(transport, dataDirectory.resolve("channels"), storage, storage);
    execution = ExecutionService.start(storage, launcher, channels, dataDirectory);
    // Only now, because the files of the previous incarnation may have filled the disk.
    storage.getStore().getSpace().evictBlobs(0);
    probeOverlays();
    StartupReserve.reserveSpace(dataDirectory);
    storage.registerMethods(
        transport.getRpcServer(), () -> execution.getAttemptCount() >= Math.max(1, config.slots()));
    new MetricsService(execution, storage.getStore(), config.diskQuotaBytes())
        .registerMethods(transport.getRpcServer());
    usage = UsageService.start(dataDirectory, transport.getRpcServer());
    new ToolchainGuard(storage).registerMethods(transport.getRpcServer());
    new DebugService(
            execution::findSandbox,
            execution::recordExec,
            execution::holdSandbox,
            execution::requestDebugger)
        .registerMethods(transport.getRpcServer());
  }

  /** A worker on a full disk must serve and collect its blobs, so it assumes that overlays work. */
  private void probeOverlays() throws IOException {
    try {
      launcher.probeOverlays();
    } catch (IOException e) {
      if (!storage.isDiskFull()) {
        throw e;
      }
      LOGGER.warn("the disk is too full for a trial mount, so overlays are assumed to work");
    }
  }

  /** Starts the local services and connects to the coordinators. The caller owns the transport. */
  public static WorkerNode start(NodeDirectory directory, WorkerConfig config, Transport transport)
      throws IOException {
    Incarnation incarnation =
        Incarnation.newBuilder()
            .setWorker(config.address().getWorker())
            .setNonce(new SecureRandom().nextLong())
            .build();
    WorkerNode node = new WorkerNode(directory, config, incarnation, transport);
    JvmThreads.adjustPriorities();
    DescriptorTable.reserveEntries();
    Thread.ofPlatform().name("code-lock").daemon().start(WorkerNode::lockCode);
    ControllerWarmUp.startCycles(node.channels, node.controlThread);
    WorkerDescriptor descriptor = node.createDescriptor(directory, config, incarnation);
    node.controlThread.execute(() -> node.startController(descriptor, config));
    LOGGER
        .atInfo()
        .addKeyValue("worker", config.address().getWorker())
        .addKeyValue("machine", config.address().getMachine())
        .addKeyValue("slots", config.slots())
        .addKeyValue("freezer", node.launcher.getCapabilities().freezerName())
        .addKeyValue("namespaces", node.launcher.getCapabilities().namespaces())
        .log("worker started");
    return node;
  }

  private static void lockCode() {
    try {
      CodeLock.lockCode(
          List.of(WorkerNode.class, Transport.class, Incarnation.class, Message.class));
    } catch (IOException e) {
      LOGGER.info(
          "the worker's code is not locked in memory, so a slow disk can delay a freeze; raise RLIMIT_MEMLOCK to 256 MiB: {}",
          e.getMessage());
    }
  }

  /**
   * Hands over the last copies of bundles, kills every task and reports that, so that the tasks run
   * again at once. The cluster sees a lost worker, not failed attempts.
   */
  @Override
  public void close() {
    execution.beginDeparture();
    LOGGER.info("handing over the last copies before the exit");
    if (!awaitResult(links.beginDeparture(), HANDOVER_TIMEOUT)) {
      LOGGER.warn("exiting, although the handover has not ended within {}", HANDOVER_TIMEOUT);
    }
    controlThread.stop();
    diskStalls.close();
    launcher.close();
    channels.close();
    reportExit();
    try {
      storage.close();
    } catch (IOException e) {
      LOGGER.warn("the blob store did not close cleanly", e);
    }
  }

  /** The leader relies on the report as on a fence, so it needs proof that the tasks are gone. */
  private void reportExit() {
    try {
      ProcessTags.killProcesses(new ProcessTags(dataDirectory)::isWorkerTag);
    } catch (IOException e) {
      LOGGER.warn("the exit is not reported, because tasks may be left", e);
      return;
    }
    if (!awaitResult(links.reportExit(incarnation), EXIT_REPORT_TIMEOUT)) {
      LOGGER.info("no leader has confirmed the exit");
    }
  }

  private static boolean awaitResult(CompletableFuture<Boolean> result, Duration timeout) {
    return result.completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  /** Follows a change of the replicas, and stores it for the worker's next start. */
  private void applyCoordinators(NodeDirectory directory, List<CoordinatorEndpoint> endpoints) {
    links.updateCoordinatorConnections();
    configWriter.execute(
        () -> {
          try {
            NodeProperties.load(directory).withCoordinators(endpoints).save(directory);
          } catch (IOException e) {
            LOGGER.warn("cannot store the coordinators in {}", directory.getConfigFile(), e);
          }
        });
  }

  private void startController(WorkerDescriptor descriptor, WorkerConfig config) {
    ThreadPriority.FREEZE_PATH.applyToCurrentThread();
    WorkerController controller =
        new WorkerController(
            descriptor,
            config.cluster().timeouts().leaseDuration(),
            controlThread,
            links.createPorts(this::applyTopology, this::setLeader, this::extendLease),
            execution,
            new CelConditionEvaluator(execution::findSandbox));
    links.start(controller);
    controller.start();
    diskStalls.start(controller::setDiskStalled);
    usage.setWithheldCpuListener(
        percent -> {
          storage.setWithheldCpuPercent(percent);
          controlThread.execute(() -> controller.setWithheldCpuPercent(percent));
        });
    storage.monitorDiskSpace(
        isLow -> controlThread.execute(() -> controller.setLowDiskSpace(isLow)));
    storage.setUnreachableListener(channels::probeWorker);
    channels.monitorPartitions(
        peers -> controlThread.execute(() -> controller.setUnreachablePeers(peers)));
  }

  private WorkerDescriptor createDescriptor(
      NodeDirectory directory, WorkerConfig config, Incarnation incarnation) throws IOException {
    StorageIdentity identity = StorageIdentity.read(directory, config.address().getHost());
    return WorkerDescriptor.newBuilder()
        .setIncarnation(incarnation)
        .setAddress(config.address())
        .setSlots(config.slots())
        .setNinjaJobs(config.ninjaJobCount().orElse(0))
        .setMemoryBytes(config.memoryBytes())
        .putAllLabels(config.labels())
        .setPid(ProcessHandle.current().pid())
        .setVersion(Release.VERSION)
        .setFileSystemId(identity.fileSystemId())
        .setCapacityBytes(directory.getDataDirectory().toFile().getTotalSpace())
        .setPinMemoryCapacityBytes(PinnedBundles.getMemoryCapacityBytes())
        .setInstallationId(identity.installationId())
        .setLacksOverlays(!launcher.getCapabilities().overlays())
        .build();
  }

  private static LauncherOptions createLauncherOptions(
      NodeDirectory directory, WorkerConfig config) {
    return new LauncherOptions(
        directory.getDataDirectory(),
        PrivateFiles.create(directory.root(), config.hiddenSiblingGlob(), config.joinTokenFile()),
        config.cgroupDirectory(),
        SandboxMode.valueOf(config.sandboxMode().toUpperCase(Locale.ROOT)));
  }

  private void applyTopology(Topology topology) {
    storage.applyTopology(topology);
    channels.applyTopology(topology);
  }

  private void setLeader(String coordinator) {
    coordinators.setLeader(coordinator);
    coordinators.findAddress(coordinator).ifPresent(storage::setLeader);
  }

  private void extendLease(long expiryNanos) {
    launcher.feedWatchdog(expiryNanos + watchdogGrace.toNanos());
    channels.extendLease(expiryNanos);
  }
}
