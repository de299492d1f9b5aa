package dev.freezeframe.worker.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ProcessSpawner;
import dev.freezeframe.worker.linux.ShellScripts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Builds the command line and descriptors of {@code setup.sh}, and starts it. Thread-safe. */
final class SetupSpawner implements AutoCloseable {
  private static final String SHELL = "/bin/sh";
  private static final String SCRIPT = ShellScripts.loadScript(SetupSpawner.class, "setup.sh");

  /** The kernel's limit for one argument, less the terminating NUL. */
  private static final int MAX_ARGUMENT_BYTES = 128 * 1024 - 1;

  /**
   * How {@code setup.sh} gets into the sandbox's namespaces.
   *
   * @param wrapper the program and arguments that run the script
   * @param plan the mounts to perform, if the namespaces are new
   */
  private record NamespaceEntry(List<String> wrapper, Optional<MountPlanner.MountPlan> plan) {}

  private final ProcessSpawner spawner;
  private final Optional<MountPlanner> mountPlanner;
  private final Descriptor.Pipe livenessPipe;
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
  }

  boolean usesNamespaces() {
    return mountPlanner.isPresent();
  }

  /** Root needs no user namespace, and would lose its access to other users' files in one. */
  private boolean usesUserNamespace() {
    return usesNamespaces() && userId != 0;
  }

  /** Sets up a new sandbox, whose command joins the cgroup of {@code cgroupProcessList}, if any. */
  SandboxSetup createSandbox(
      SandboxSpecification specification, StandardStreams streams, Optional<Path> cgroupProcessList)
      throws IOException {
    List<String> wrapper = new ArrayList<>();
    Optional<MountPlanner.MountPlan> plan = Optional.empty();
    if (mountPlanner.isPresent()) {
      Collections.addAll(wrapper, "unshare", "--mount", "--pid", "--propagation=slave");
      plan = Optional.of(mountPlanner.get().planMounts(specification));
    }
    if (usesUserNamespace()) {
      wrapper.add("--map-root-user");
    }
    return spawnScript(
        new NamespaceEntry(wrapper, plan), specification, streams, cgroupProcessList);
  }

  /** Sets up a further command in the namespaces of the process {@code initPid}. */
  SandboxSetup joinSandbox(int initPid, SandboxSpecification specification, StandardStreams streams)
      throws IOException {
    List<String> wrapper =
        new ArrayList<>(List.of("nsenter", "--target=" + initPid, "--mount", "--pid", "--no-fork"));
    if (usesUserNamespace()) {
      Collections.addAll(wrapper, "--user", "--preserve-credentials");
    }
    return spawnScript(
        new NamespaceEntry(wrapper, Optional.empty()), specification, streams, Optional.empty());
  }

  private SandboxSetup spawnScript(
      NamespaceEntry entry,
      SandboxSpecification specification,
      StandardStreams streams,
      Optional<Path> cgroupProcessList)
      throws IOException {
    String command = specification.command();
    boolean commandInFile = command.getBytes(UTF_8).length > MAX_ARGUMENT_BYTES;
    List<String> arguments = buildScriptArguments(entry, specification);
    if (usesUserNamespace() && entry.plan().isPresent()) {
      // Mounting needs user ID 0. A nested namespace restores the real IDs and drops capabilities.
      // A command that joins later stays in the parent namespace, from which it can trace the task.
      Collections.addAll(arguments, "unshare", "--map-user=" + userId, "--map-group=" + groupId);
    }
    arguments.addAll(
        buildProgramArguments(
            specification.environment(), commandInFile ? ". /proc/self/fd/9" : command));
    try (var mountTable =
            Descriptor.createMemoryFile(
                "mounts", entry.plan().map(MountPlanner.MountPlan::mountTable).orElse(""));
        var cgroup =
            Descriptor.openFile(
                cgroupProcessList.orElse(Path.of("/dev/null")), Descriptor.Access.WRITE);
        var commandFile =
            commandInFile
                ? Descriptor.createMemoryFile("command", "exec 9<&-; " + command)
                : null) {
      List<Descriptor> descriptors =
          new ArrayList<>(
              List.of(
                  livenessPipe.readEnd(),
                  cgroup,
                  streams.input(),
                  streams.output(),
                  streams.error()));
      if (commandFile != null) {
        descriptors.add(commandFile);
      }
      return new SandboxSetup(spawner, arguments, mountTable, descriptors);
    }
  }

  private List<String> buildScriptArguments(
      NamespaceEntry entry, SandboxSpecification specification) {
    Path defaultDirectory =
        usesNamespaces() ? MountPlanner.WORKING_DIRECTORY : specification.hostWorkingDirectory();
    List<String> arguments = new ArrayList<>(entry.wrapper());
    Collections.addAll(arguments, SHELL, "-c", SCRIPT, "sandbox-setup");
    arguments.add(
        entry.plan().isPresent() ? mountPlanner.orElseThrow().getBaseDirectory().toString() : "");
    arguments.add(
        entry.plan().flatMap(MountPlanner.MountPlan::newRoot).map(Path::toString).orElse(""));
    arguments.add(
        specification.taskWorkingDirectory().orElse(defaultDirectory).toAbsolutePath().toString());
    return arguments;
  }

  private List<String> buildProgramArguments(Map<String, String> environment, String command) {
    List<String> arguments = new ArrayList<>();
    // A shell makes its background children ignore SIGINT and SIGQUIT.
    Collections.addAll(arguments, "env", "--default-signal=INT,QUIT", "--ignore-environment", "--");
    new TreeMap<>(environment).forEach((name, value) -> arguments.add(name + "=" + value));
    Collections.addAll(arguments, SHELL, "-c", command);
    return arguments;
  }

  @Override
  public void close() {
    livenessPipe.close();
    mountPlanner.ifPresent(MountPlanner::close);
  }
}
