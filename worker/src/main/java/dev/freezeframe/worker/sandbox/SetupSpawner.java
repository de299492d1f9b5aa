package dev.freezeframe.worker.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.PidRanges;
import dev.freezeframe.worker.linux.ProcessSpawner;
import dev.freezeframe.worker.linux.SpawnActions;
import dev.freezeframe.worker.linux.SpawnOperation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** Decides the descriptors and actions of a sandbox's processes, and starts them. Thread-safe. */
final class SetupSpawner implements AutoCloseable {
  private static final String SHELL = "/bin/sh";

  /** A setup takes milliseconds, unless a path leads to a file system that does not respond. */
  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(60);

  /** The maximum, so that the kernel's OOM killer selects any task before the worker. */
  private static final String OOM_SCORE_ADJUSTMENT = "1000";

  /** The kernel's limit for one argument, less the terminating NUL. */
  private static final int MAX_ARGUMENT_BYTES = 128 * 1024 - 1;

  // The setup process's descriptors, after the command's standard input, output and error.
  private static final int START_PIPE_NUMBER = 3;
  private static final int COMMAND_FILE_NUMBER = 4;
  private static final int NULL_DEVICE_NUMBER = 5;
  private static final int INIT_LINK_NUMBER = 6;
  private static final int PID_RANGE_LOCK_NUMBER = 7;
  private static final int LISTENER_SOCKET_NUMBER = 8;
  private static final int DESCRIPTOR_COUNT = 9;

  /**
   * Precedes the command and waits on the start pipe. A shell of its own would cost another exec,
   * and a line of its own would change the line numbers in error messages.
   */
  private static final String WAIT_PREFIX =
      "read -r _ <&%d || exit; exec %d<&-; ".formatted(START_PIPE_NUMBER, START_PIPE_NUMBER);

  /**
   * How a command gets into its namespaces.
   *
   * @param initLink the liveness pipe for a new PID 1, or the pidfd of an existing one
   * @param pidRangeLock what a new PID 1 keeps open to reserve the PIDs of its namespace
   * @param setup creates or joins the namespaces
   * @param init the actions of PID 1, if the namespaces are new
   */
  private record NamespaceEntry(
      Descriptor initLink,
      Descriptor pidRangeLock,
      SpawnActions.Source setup,
      Optional<SpawnActions.Source> init) {}

  private final ProcessSpawner spawner;
  private final Optional<MountPlanner> mountPlanner;
  private final PidRanges pidRanges = PidRanges.create();
  private final Descriptor.Pipe livenessPipe;
  private final Descriptor nullDevice;
  private final String catProgram = ProcessSpawner.findProgram("cat");
  private final int userId = (int) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  private final int groupId = (int) Files.getAttribute(Path.of("/proc/self"), "unix:gid");

  SetupSpawner(
      ProcessSpawner spawner, LauncherOptions options, Path stateDirectory, boolean namespaces)
      throws IOException {
    this.spawner = spawner;
    mountPlanner =
        namespaces
            ? Optional.of(new MountPlanner(options, stateDirectory, userId != 0))
            : Optional.empty();
    livenessPipe = Descriptor.createPipe();
    nullDevice = Descriptor.openNullDevice();
  }

  /** Returns a process's command line as it would be without {@link #WAIT_PREFIX}. */
  static String removeWaitPrefix(String commandLine) {
    return commandLine.replace(SHELL + " -c " + WAIT_PREFIX, SHELL + " -c ");
  }

  boolean usesNamespaces() {
    return mountPlanner.isPresent();
  }

  /** Root needs no user namespace, and would lose its access to other users' files in one. */
  private boolean usesUserNamespace() {
    return usesNamespaces() && userId != 0;
  }

  /** Returns nothing without namespaces. */
  Optional<MountTable> planMounts(SandboxSpecification specification) throws IOException {
    return mountPlanner.isPresent()
        ? Optional.of(mountPlanner.get().planMounts(specification))
        : Optional.empty();
  }

  /**
   * Sets up a new sandbox, whose command joins the cgroup of {@code cgroupProcessList}, if any.
   *
   * @param mounts the result of {@link #planMounts}
   */
  SandboxSetup createSandbox(
      SandboxSpecification specification,
      Optional<MountTable> mounts,
      StandardStreams streams,
      long tag,
      Optional<Path> cgroupProcessList,
      Optional<HandlerThreads.Connection> handler)
      throws IOException {
    if (mounts.isEmpty()) {
      var entry = new NamespaceEntry(nullDevice, nullDevice, _ -> {}, Optional.empty());
      return startSetup(entry, specification, streams, tag, cgroupProcessList, handler);
    }
    Descriptor pidRangeLock = PidRanges.openLock();
    // The actions are recorded on the sandbox's new parent thread, as the allocation requires.
    SpawnActions.Source init =
        actions -> runInit(actions, mounts.get(), pidRanges.allocateRange(pidRangeLock));
    var entry =
        new NamespaceEntry(
            livenessPipe.readEnd(), pidRangeLock, this::createNamespaces, Optional.of(init));
    try {
      SandboxSetup setup =
          startSetup(entry, specification, streams, tag, cgroupProcessList, handler);
      setup.addCompletionListener(pidRangeLock::close);
      return setup;
    } catch (IOException e) {
      pidRangeLock.close();
      throw e;
    }
  }

  /** Sets up a further command in the namespaces of {@code init}. */
  SandboxSetup joinSandbox(
      ChildProcess init,
      SandboxSpecification specification,
      StandardStreams streams,
      long tag,
      Optional<HandlerThreads.Connection> handler)
      throws IOException {
    var entry =
        new NamespaceEntry(
            init.getDescriptor(), nullDevice, this::joinNamespaces, Optional.empty());
    return startSetup(entry, specification, streams, tag, Optional.empty(), handler);
  }

  private void createNamespaces(SpawnActions actions) throws IOException {
    if (usesUserNamespace()) {
      actions.createUserNamespace(userId, groupId, DESCRIPTOR_COUNT);
    }
    actions.createMountAndPidNamespaces();
  }

  private void joinNamespaces(SpawnActions actions) {
    actions.joinNamespaces(INIT_LINK_NUMBER, usesUserNamespace());
    if (usesUserNamespace()) {
      // Yama lets no other process trace one that is not its descendant.
      actions.keepTracingCapability();
    }
  }

  /** Only a process inside the PID namespace can mount its procfs, so PID 1 does all mounts. */
  private void runInit(SpawnActions actions, MountTable mounts, int firstPid) throws IOException {
    List<Integer> descriptorNumbers =
        List.of(INIT_LINK_NUMBER, NULL_DEVICE_NUMBER, NULL_DEVICE_NUMBER, PID_RANGE_LOCK_NUMBER);
    actions.rearrangeDescriptors(descriptorNumbers);
    mounts.addActions(actions);
    actions.setNextPid(firstPid, descriptorNumbers.size());
    actions.ignoreChildExits();
    // The exit of PID 1 kills the namespace. The signal precedes the end of the pipe, which
    // covers a worker that has died already.
    actions.killOnParentExit();
    actions.executeProgram(List.of(catProgram), List.of());
  }

  private SandboxSetup startSetup(
      NamespaceEntry entry,
      SandboxSpecification specification,
      StandardStreams streams,
      long tag,
      Optional<Path> cgroupProcessList,
      Optional<HandlerThreads.Connection> handler)
      throws IOException {
    List<String> environment = new ArrayList<>();
    new TreeMap<>(specification.environment())
        .forEach((name, value) -> environment.add(name + "=" + value));
    String command = specification.command();
    if (command.contains("\0") || environment.stream().anyMatch(text -> text.contains("\0"))) {
      throw new IOException("a command or an environment variable contains a NUL character");
    }
    boolean commandInFile =
        WAIT_PREFIX.length() + command.getBytes(UTF_8).length > MAX_ARGUMENT_BYTES;
    var actions =
        new SandboxSetup.Actions(
            setup -> {
              setup.setTag(tag);
              entry.setup().addActions(setup);
            },
            entry.init(),
            main -> {
              // The process still shares the worker's memory, but after a vfork not its score.
              main.writeFile("/proc/self/oom_score_adj", OOM_SCORE_ADJUSTMENT, DESCRIPTOR_COUNT);
              main.tryDropClockCapability();
              if (handler.isPresent()) {
                if (!usesNamespaces()) {
                  main.permitFilters();
                }
                main.tryInstallFilter(
                    handler.get().filter(), LISTENER_SOCKET_NUMBER, DESCRIPTOR_COUNT);
              }
              main.closeDescriptorsFrom(
                  commandInFile ? COMMAND_FILE_NUMBER + 1 : START_PIPE_NUMBER + 1);
              main.changeDirectory(getWorkingDirectory(specification));
              String argument = commandInFile ? ". /proc/self/fd/" + COMMAND_FILE_NUMBER : command;
              executeWaitingShell(main, argument, environment);
            });
    Descriptor.Pipe startPipe = Descriptor.createPipe();
    try (var commandFile =
        commandInFile
            ? Descriptor.createMemoryFile(
                "command", "exec " + COMMAND_FILE_NUMBER + "<&-; " + command)
            : null) {
      List<Descriptor> descriptors =
          List.of(
              streams.input(),
              streams.output(),
              streams.error(),
              startPipe.readEnd(),
              commandFile == null ? nullDevice : commandFile,
              nullDevice,
              entry.initLink(),
              entry.pidRangeLock(),
              handler.map(HandlerThreads.Connection::socket).orElse(nullDevice));
      return new SandboxSetup(
          new SpawnOperation(spawner, descriptors),
          startPipe,
          actions,
          cgroupProcessList,
          SETUP_TIMEOUT,
          failure -> mountPlanner.ifPresent(planner -> planner.recoverFromFailure(failure)));
    } catch (IOException e) {
      startPipe.close();
      throw e;
    }
  }

  private static void executeWaitingShell(
      SpawnActions actions, String command, List<String> environment) throws IOException {
    if (environment.stream().noneMatch(variable -> variable.startsWith("LD_"))) {
      actions.executeProgram(List.of(SHELL, "-c", WAIT_PREFIX + command), environment);
      return;
    }
    // The dynamic linker would run the task's libraries before the wait, so another shell waits.
    List<String> arguments =
        new ArrayList<>(List.of(SHELL, "-c", WAIT_PREFIX + "exec \"$@\"", SHELL));
    Collections.addAll(arguments, ProcessSpawner.findProgram("env"), "-i", "--");
    arguments.addAll(environment);
    Collections.addAll(arguments, SHELL, "-c", command);
    actions.executeProgram(arguments, List.of());
  }

  /** Returns the directory in which the command starts, as the task sees it. */
  Path getWorkingDirectory(SandboxSpecification specification) {
    Path defaultDirectory =
        usesNamespaces() ? MountPlanner.WORKING_DIRECTORY : specification.hostWorkingDirectory();
    return specification.taskWorkingDirectory().orElse(defaultDirectory).toAbsolutePath();
  }

  @Override
  public void close() {
    livenessPipe.close();
    nullDevice.close();
    mountPlanner.ifPresent(MountPlanner::close);
  }
}
