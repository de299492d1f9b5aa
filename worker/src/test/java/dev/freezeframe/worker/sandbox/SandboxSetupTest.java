package dev.freezeframe.worker.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.worker.linux.ChildProcess;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ProcessSpawner;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ProcessTags;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.linux.Signal;
import dev.freezeframe.worker.linux.SpawnActions;
import dev.freezeframe.worker.linux.SpawnOperation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Setups that fail or hang after their first program has started, and the start pipe. */
class SandboxSetupTest {
  @TempDir private Path directory;
  private long tag;

  @BeforeEach
  void allocateTag() throws IOException {
    tag = new ProcessTags(directory).allocateTag();
  }

  @Test
  void stopsAtFirstFailedAction() throws Exception {
    try (SandboxSetup setup =
        startSetup(
            LauncherFixture.TIMEOUT,
            actions -> {
              actions.tryCreateDirectory(directory);
              actions.changeDirectory(directory);
              actions.changeDirectory(Path.of("missing"));
              actions.tryCreateDirectory(directory.resolve("later"));
            })) {
      assertThatThrownBy(setup::waitForResult)
          .hasMessageStartingWith("cannot change to the directory missing: ");
    }
    assertThat(directory.resolve("later")).doesNotExist();
    assertThat(listTaggedPids()).isEmpty();
  }

  @Test
  void reportsMissingProgram() throws Exception {
    try (SandboxSetup setup =
        startSetup(
            LauncherFixture.TIMEOUT,
            actions -> actions.executeProgram(List.of("/no/such/program"), List.of()))) {
      assertThatThrownBy(setup::waitForResult)
          .hasMessageStartingWith("cannot execute /no/such/program: ");
    }
    assertThat(listTaggedPids()).isEmpty();
  }

  @Test
  void killsHungSetupAtTimeout() throws Exception {
    try (SandboxSetup setup = startSetup(Duration.ofSeconds(1), createHangingActions())) {
      assertThatThrownBy(setup::waitForResult).hasMessageContaining("did not finish within 1 s");
    }
    LauncherFixture.waitUntil(() -> listTaggedPids().isEmpty());
  }

  @Test
  void abortsHungSetup() throws Exception {
    try (SandboxSetup setup = startSetup(LauncherFixture.TIMEOUT, createHangingActions())) {
      LauncherFixture.waitUntil(() -> listTaggedPids().size() == 3);

      setup.abortSetup();

      assertThatThrownBy(setup::waitForResult).hasMessageContaining("killed");
    }
    assertThat(listTaggedPids()).isEmpty();
  }

  @Test
  void waitsOnlyUntilEarlierSetupsHaveClosedTheDescriptorsOfTheJvm() throws Exception {
    SpawnActions.Source hangingActions = createHangingActions();
    List<String> program = List.of(ProcessSpawner.findProgram("true"));
    var descriptorsCopied = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    // A setup counts as holding a copy from before its actions are recorded, so this prolongs that.
    try (SandboxSetup earlier =
        startSetup(
            LauncherFixture.TIMEOUT,
            actions -> {
              descriptorsCopied.complete(true);
              released.join();
              hangingActions.addActions(actions);
            })) {
      descriptorsCopied.join();
      try (SandboxSetup later =
          startSetup(
              LauncherFixture.TIMEOUT.dividedBy(2),
              actions -> actions.executeProgram(program, List.of()))) {
        var finished = new CountDownLatch(1);
        later.addCompletionListener(finished::countDown);
        boolean finishedEarly = finished.await(500, TimeUnit.MILLISECONDS);

        released.complete(true);

        later.waitForResult().killAndReap();
        assertThat(finishedEarly).isFalse();
      } finally {
        earlier.abortSetup();
        assertThatThrownBy(earlier::waitForResult).isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void abortsSetupThatWaitsForDescriptorCopy() throws Exception {
    try (var _ = new StalledSpawn();
        SandboxSetup setup = startSetup(StalledSpawn.TIMEOUT, _ -> {})) {
      setup.abortSetup();

      assertThatThrownBy(setup::waitForResult).hasMessageContaining("aborted");
    }
  }

  @Test
  void failsIfProcessIsKilledBeforeItsLastAction() throws Exception {
    try (SandboxSetup setup = startSetup(LauncherFixture.TIMEOUT, createHangingActions())) {
      var processes = new ProcessTable();
      LauncherFixture.waitUntil(() -> listTaggedPids().size() == 3);

      listTaggedPids().stream()
          .filter(pid -> pid != ProcessTable.readGroupId(pid))
          .filter(pid -> !processes.readCommandLine(pid).endsWith("sleep 600"))
          .forEach(Signal.KILL::sendToPid);

      assertThatThrownBy(setup::waitForResult).hasMessageContaining("killed");
    }
    assertThat(listTaggedPids()).isEmpty();
  }

  /** With the JVM's handlers, each of these signals would end or disturb the JVM instead. */
  @ParameterizedTest
  @ValueSource(strings = {"HUP", "INT", "TERM", "USR2", "PIPE"})
  void signalEndsOnlyTheSetup(String signal) throws Exception {
    try (SandboxSetup setup = startSetup(LauncherFixture.TIMEOUT, createHangingActions())) {
      LauncherFixture.waitUntil(() -> listTaggedPids().size() == 3);

      LauncherFixture.sendSignal(signal, -ProcessTable.readGroupId(listTaggedPids().getFirst()));

      assertThatThrownBy(setup::waitForResult).hasMessageContaining("killed");
    }
    assertThat(listTaggedPids()).isEmpty();
  }

  @Test
  void loadsNoLibraryOfTheTaskBeforeTheGateOpens() throws Exception {
    Path log = directory.resolve("log");
    var options = new LauncherOptions(directory, List::of, Optional.empty(), SandboxMode.NONE);
    var specification =
        new SandboxSpecification(
            "echo $LD_PRELOAD was set",
            Map.of("LD_PRELOAD", "/missing.so"),
            directory,
            log,
            List.of(),
            List.of(),
            Optional.empty(),
            SchedulingPolicy.NORMAL,
            List.of());
    try (var spawner =
            new SetupSpawner(
                ProcessSpawner.getInstance(), options, directory, /* namespaces= */ false);
        var output = Descriptor.openFile(log, Descriptor.Access.APPEND);
        SandboxSetup setup =
            spawner.createSandbox(
                specification,
                Optional.empty(),
                new StandardStreams(output, output, output),
                tag,
                Optional.empty(),
                Optional.empty())) {
      ChildProcess main = setup.waitForResult().main();
      LauncherFixture.waitUntil(
          () -> new ProcessTable().readStatus(main.getPid()).orElseThrow().state() == 'S');
      // The dynamic linker reports the missing library as soon as it sees the variable.
      assertThat(log).isEmptyFile();

      setup.startCommand();

      assertThat(main.reap().isSuccess()).isTrue();
      setup.waitForResult().parent().close();
      assertThat(log).content().contains("cannot be preloaded").contains("/missing.so was set");
    }
  }

  /** Opening a FIFO blocks until it has a reader. */
  private SpawnActions.Source createHangingActions() throws Exception {
    String fifo = directory.resolve("fifo").toString();
    assertThat(new ProcessBuilder("mkfifo", fifo).start().waitFor()).isZero();
    return actions -> actions.writeFile(fifo, "text", 0);
  }

  private SandboxSetup startSetup(Duration timeout, SpawnActions.Source main) throws IOException {
    List<String> sleep = List.of(ProcessSpawner.findProgram("sleep"), "600");
    return new SandboxSetup(
        new SpawnOperation(ProcessSpawner.getInstance(), List.of()),
        Descriptor.createPipe(),
        new SandboxSetup.Actions(
            actions -> actions.setTag(tag),
            Optional.of(actions -> actions.executeProgram(sleep, List.of())),
            main),
        Optional.empty(),
        timeout,
        _ -> {});
  }

  /** Includes zombies. */
  private List<Integer> listTaggedPids() {
    return ProcessTable.listAllPids().stream()
        .filter(pid -> ProcessTags.readTag(pid) == tag)
        .toList();
  }
}
