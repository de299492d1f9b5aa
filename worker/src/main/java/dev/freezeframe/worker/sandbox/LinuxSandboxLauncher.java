package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.freezer.CgroupFreezer;
import dev.freezeframe.worker.freezer.CgroupTree;
import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ProcessSpawner;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.time.VirtualTime;
import dev.freezeframe.worker.time.VirtualTimeService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the parts of this package into a {@link SandboxLauncher}. */
public final class LinuxSandboxLauncher implements SandboxLauncher {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinuxSandboxLauncher.class);

  /** In order of closing, which is the reverse of creation. */
  private final Deque<AutoCloseable> resources;

  private final Path dataDirectory;

  /** Short enough for socket addresses, however long the path of the data directory is. */
  private final Path dataDirectoryAlias;

  private final ProcessTags tags;
  private final Optional<CgroupTree> cgroups;
  private final SandboxProbe probe;
  private final SetupSpawner setupSpawner;
  private final EventLoop logLoop;
  private final HostPathMonitor hostPathMonitor;
  private final Supervisor supervisor;
  private final HandlerThreads handlerThreads;
  private final VirtualTimeService virtualTime;
  private final WritebackMonitor writebackMonitor;
  private volatile boolean overlaysEnabled;

  private LinuxSandboxLauncher(LauncherOptions options, Deque<AutoCloseable> resources)
      throws IOException {
    this.resources = resources;
    Path stateDirectory =
        Files.createDirectories(options.dataDirectory().resolve("launcher")).toRealPath();
    if (!addResource(Descriptor.openFile(stateDirectory, Descriptor.Access.READ))
        .tryLock(/* exclusive= */ true)) {
      throw new IOException(
          "Another worker is using the data directory " + options.dataDirectory());
    }
    dataDirectory = options.dataDirectory().toAbsolutePath();
    dataDirectoryAlias =
        addResource(Descriptor.openFile(dataDirectory, Descriptor.Access.READ)).getProcPath();
    tags = new ProcessTags(options.dataDirectory());
    ProcessTags.killProcesses(tags::isWorkerTag);
    cgroups =
        options.cgroupDirectory().isPresent()
            ? Optional.of(addResource(new CgroupTree(options.cgroupDirectory().get(), tags)))
            : Optional.empty();
    ProcessSpawner spawner = ProcessSpawner.getInstance();
    probe = new SandboxProbe(stateDirectory, tags);
    setupSpawner = selectSetupSpawner(spawner, options, stateDirectory);
    logLoop = addResource(new EventLoop("task-logs", /* favored= */ false));
    hostPathMonitor =
        addResource(
            new HostPathMonitor(
                /* usesInotify= */ setupSpawner.usesNamespaces(),
                TemporaryDirectories.DIRECTORIES));
    supervisor = addResource(new Supervisor(spawner, tags, setupSpawner.usesNamespaces()));
    handlerThreads = new HandlerThreads(supervisor.getWatchdog().getKeeper());
    virtualTime = new VirtualTimeService(supervisor.getWatchdog().getKeeper());
    virtualTime
        .findObstacle()
        .ifPresent(
            obstacle ->
                LOGGER.warn(
                    "This worker cannot stop the clocks of tasks, so it reruns those that it has"
                        + " stopped for over 2 s: {}",
                    obstacle));
    writebackMonitor = addResource(new WritebackMonitor(dataDirectory, this::tryOpenOverlay));
  }

  /** Kills every process that an earlier launcher of the data directory left, and starts anew. */
  public static SandboxLauncher create(LauncherOptions options) throws IOException {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      var launcher = new LinuxSandboxLauncher(options, resources);
      StopWarmUp.startOnce(launcher, launcher.probe.createIdleSpecification());
      return launcher;
    } catch (IOException | RuntimeException e) {
      closeResources(resources);
      throw e;
    }
  }

  @Override
  public SandboxCapabilities getCapabilities() {
    return new SandboxCapabilities(
        cgroups.isPresent() ? "ptrace+cgroup" : "ptrace",
        setupSpawner.usesNamespaces(),
        overlaysEnabled);
  }

  @Override
  public void probeOverlays() throws IOException {
    overlaysEnabled = setupSpawner.usesNamespaces();
    if (!overlaysEnabled) {
      return;
    }
    try {
      writebackMonitor.setOverlay(probe.openOverlay(setupSpawner));
    } catch (IOException e) {
      if (!SandboxProbe.isRefusal(e)) {
        throw createInconclusiveProbeException("overlay mounts", e);
      }
      overlaysEnabled = false;
      LOGGER.warn("This worker cannot mount overlays, which Ninja builds need. {}", e.getMessage());
    }
  }

  private Optional<Descriptor> tryOpenOverlay() {
    try {
      return overlaysEnabled ? probe.openOverlay(setupSpawner) : Optional.empty();
    } catch (IOException e) {
      LOGGER.warn("Cannot mount an overlay to detect failed write-backs: {}", e.getMessage());
      return Optional.empty();
    }
  }

  @Override
  public long countWritebackErrors() {
    return writebackMonitor.countErrors();
  }

  @Override
  public long estimateWritebackErrorCount() {
    return overlaysEnabled ? writebackMonitor.countErrors() : writebackMonitor.getErrorCount();
  }

  @Override
  public Path getTaskPath(ExposedDirectory directory) {
    if (setupSpawner.usesNamespaces()) {
      return MountPlanner.SANDBOX_ROOT.resolve(directory.name());
    }
    Path hostPath = directory.hostDirectory().toAbsolutePath();
    return hostPath.startsWith(dataDirectory)
        ? dataDirectoryAlias.resolve(dataDirectory.relativize(hostPath))
        : hostPath;
  }

  @Override
  public Sandbox createSandbox(
      SandboxSpecification specification,
      Optional<SystemCallHandler> handler,
      Consumer<SandboxExit> exitListener)
      throws IOException {
    if (!specification.overlays().isEmpty() && !overlaysEnabled) {
      throw new IOException(
          "the task needs overlay mounts, which this worker's machine does not permit");
    }
    Optional<MountTable> mounts = setupSpawner.planMounts(specification);
    HostPathMonitor.Watch watch =
        hostPathMonitor.watchPaths(mounts.map(MountTable::getHostDependencies).orElse(List.of()));
    try {
      Sandbox sandbox =
          createWithLog(
              specification, mounts, handler, exit -> reportExit(exit, watch, exitListener));
      watch.addChangeListener(sandbox::kill);
      return sandbox;
    } catch (IOException | RuntimeException e) {
      watch.cancel();
      throw e;
    }
  }

  private static void reportExit(
      SandboxExit exit, HostPathMonitor.Watch watch, Consumer<SandboxExit> exitListener) {
    watch.finish(
        changedPath ->
            exitListener.accept(
                changedPath
                    .<SandboxExit>map(path -> new SandboxExit.HostPathChanged(path.toString()))
                    .orElse(exit)));
  }

  private Sandbox createWithLog(
      SandboxSpecification specification,
      Optional<MountTable> mounts,
      Optional<SystemCallHandler> handler,
      Consumer<SandboxExit> exitListener)
      throws IOException {
    Descriptor.Pipe pipe = Descriptor.createPipe();
    // If the launch fails, closing the write end also ends the LogPipe.
    try (Descriptor output = pipe.writeEnd()) {
      var log = new LogPipe(logLoop, pipe.readEnd(), specification.logFile());
      var outputFiles =
          new OutputFiles(specification, setupSpawner.getWorkingDirectory(specification), log);
      return startSandbox(outputFiles, mounts, output, handler, exitListener);
    }
  }

  private Sandbox startSandbox(
      OutputFiles outputFiles,
      Optional<MountTable> mounts,
      Descriptor output,
      Optional<SystemCallHandler> handler,
      Consumer<SandboxExit> exitListener)
      throws IOException {
    SandboxSpecification specification = outputFiles.specification();
    long tag = tags.allocateTag();
    Optional<CgroupFreezer> cgroup = Optional.empty();
    var attachments = new AttachmentCounter();
    VirtualTime time = virtualTime.createVirtualTime(attachments);
    try (var input = Descriptor.openNullDevice();
        var connection =
            handler.isPresent() ? startHandler(handler.get(), attachments, time) : null) {
      if (cgroups.isPresent()) {
        cgroup =
            Optional.of(
                cgroups.get().createFreezer(Long.toString(tag), specification.memoryLimitBytes()));
      }
      SandboxSetup setup =
          setupSpawner.createSandbox(
              specification,
              mounts,
              new StandardStreams(input, output, output),
              tag,
              cgroup.map(CgroupFreezer::getProcessListFile),
              Optional.ofNullable(connection));
      var attacher =
          new CommandAttacher(setupSpawner, Optional.of(handlerThreads), tags, specification);

      var sandbox =
          new LinuxSandbox(
              supervisor,
              attacher,
              outputFiles,
              tag,
              setup,
              specification.policy(),
              cgroup,
              attachments,
              time,
              explainMemoryKills(cgroup, specification, exitListener));
      supervisor.getLoop().submitAction(() -> supervisor.addSandbox(sandbox));
      return sandbox;
    } catch (IOException e) {
      tags.releaseTag(tag);
      if (cgroup.isPresent()) {
        cgroup.get().close();
      }
      throw e;
    }
  }

  private static Consumer<SandboxExit> explainMemoryKills(
      Optional<CgroupFreezer> cgroup,
      SandboxSpecification specification,
      Consumer<SandboxExit> exitListener) {
    return exit ->
        exitListener.accept(
            cgroup.filter(CgroupFreezer::wasKilledAtMemoryLimit).isPresent()
                    && !(exit instanceof SandboxExit.KilledByWatchdog)
                ? new SandboxExit.OutOfMemory(specification.memoryLimitBytes())
                : exit);
  }

  private HandlerThreads.Connection startHandler(
      SystemCallHandler handler, AttachmentCounter attachments, VirtualTime time)
      throws IOException {
    HandlerThreads.Connection connection =
        handlerThreads.startHandler(
            handler,
            virtualTime.extendFilter(handler.getFilter()),
            attachments,
            time.shareListener(handler.getFilter()));
    var _ = connection.listenerReceived().thenAccept(time::setStartsWithFilter);
    return connection;
  }

  @Override
  public void feedWatchdog(long deadlineNanos) {
    try {
      supervisor.feedWatchdog(deadlineNanos);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot set the watchdog's timer", e);
    }
  }

  @Override
  public synchronized void close() {
    closeResources(resources);
  }

  private SetupSpawner selectSetupSpawner(
      ProcessSpawner spawner, LauncherOptions options, Path stateDirectory) throws IOException {
    if (options.mode() != SandboxMode.NONE) {
      try {
        SetupSpawner candidate =
            addResource(new SetupSpawner(spawner, options, stateDirectory, /* namespaces= */ true));
        probe.checkSandbox(candidate);
        return candidate;
      } catch (IOException e) {
        if (!SandboxProbe.isNamespaceRefusal(e)) {
          throw createInconclusiveProbeException("namespaces", e);
        }
        if (options.mode() == SandboxMode.NAMESPACES) {
          throw new IOException(
              ("this machine does not permit namespaces: %s. With --sandbox none, tasks run without"
                      + " them and can read the keys and tokens of the worker's user")
                  .formatted(e.getMessage()),
              e);
        }
        LOGGER.warn(
            "Tasks run without namespaces, so they can read the worker's files. {}",
            e.getMessage());
      }
    }
    SetupSpawner fallback =
        addResource(new SetupSpawner(spawner, options, stateDirectory, /* namespaces= */ false));
    probe.checkSandbox(fallback);
    return fallback;
  }

  private static IOException createInconclusiveProbeException(String feature, IOException cause) {
    return new IOException(
        ("cannot determine whether this machine permits %s: %s. Start the worker again once that"
                + " is resolved, or with --sandbox none to run without namespaces")
            .formatted(feature, cause.getMessage()),
        cause);
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  private static void closeResources(Deque<AutoCloseable> resources) {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOGGER.warn("Cannot close a resource of the sandbox launcher", e);
      }
    }
  }
}
