package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** When a sandbox ends whose shell leaves processes behind. Each task declares {@code output}. */
class BackgroundProcessTest {
  /** Writes heartbeats from the shell's exit until the file {@code finish} exists. */
  private static final String GATE =
      "while kill -0 $$ 2>/dev/null; do sleep 0.01; done;"
          + " until [ -e finish ]; do echo >>heartbeat; sleep 0.02; done";

  private static final String SERVER =
      "python3 -c 'import socket; server = socket.create_server((\"127.0.0.1\", 0));"
          + " open(\"ready\", \"w\").close(); server.accept()' &"
          + " until [ -e ready ]; do sleep 0.01; done; ";

  /** Leaves a daemon that has mapped the output and closed its descriptor. */
  private static final String MAPPER =
      "echo >output; python3 -c 'import ctypes, os, time; file = os.open(\"output\", os.O_RDWR);"
          + " ctypes.CDLL(None).mmap(None, 1, 3, 1, file, None); os.close(file);"
          + " open(\"ready\", \"w\").close(); time.sleep(600)' >/dev/null 2>&1 &"
          + " until [ -e ready ]; do sleep 0.01; done";

  /** Precedes a program, and makes it a daemon. */
  private static final String DAEMON = "setsid env --chdir=/ ";

  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource
  void waitsForWritersAndStopsThem(LauncherKind kind) throws Exception {
    List<String> commands =
        List.of(
            "(%s; echo complete >output) &",
            "(%s; echo complete) >output &",
            "(%s; echo complete >output) 2>/dev/null &",
            "(%s; echo complete >output) >>/dev/stderr 2>&1 &",
            "(%s; echo complete) >output 2>&1 &",
            "(%s; echo complete) | cat >output 2>&1 &",
            "bash -c 'echo complete > >(%s; cat >output)'; true");
    try (var fixture = new LauncherFixture(directory, kind)) {
      for (String command : commands) {
        TestTask task = fixture.launchTask(command.formatted(GATE));
        task.waitForHeartbeat();
        task.stopSandbox();
        task.assertNoHeartbeat();
        task.sandbox().thaw();
        task.waitForHeartbeat();

        assertThat(finishTask(task)).as(command).isEmpty();
        assertThat(task.directory().resolve("output")).as(command).hasContent("complete");
      }
    }
  }

  @Test
  void remoteActionKillsItsJobsAndFailsOnlyIfOneHasAnOutputOpen() throws Exception {
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      fixture.waitsForJobs = false;
      TestTask logWriter = fixture.launchTask("sleep 600 & echo complete >output");
      TestTask outputWriter = fixture.launchTask("exec >output 2>&1; sleep 600 &");

      logWriter.waitForOutput();
      assertThat(logWriter.directory().resolve("output")).hasContent("complete");
      assertThat(outputWriter.waitForExit()).isInstanceOf(SandboxExit.OutputIncomplete.class);
    }
  }

  @ParameterizedTest
  @EnumSource
  void reportsKillOfBackgroundProcessAsSignal(LauncherKind kind) throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      TestTask task = fixture.launchTask("(" + GATE + ") &");
      task.waitForHeartbeat();
      List<Integer> pids = task.listPids();

      task.sandbox().kill();

      assertThat(task.waitForExit()).isEqualTo(new SandboxExit.Signaled(9));
      assertThat(pids).noneMatch(LauncherFixture::isAlive);
    }
  }

  /** The daemons open their output at about the time at which they are killed. */
  @ParameterizedTest
  @EnumSource(names = {"NAMESPACES_SIGNAL", "SUBREAPER_SIGNAL"})
  void neverSucceedsWithPartialOutput(LauncherKind kind) throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      for (int delayMs = 0; delayMs < 20; delayMs++) {
        TestTask task =
            fixture.launchTask(
                "(sleep 0.%03d; (sleep 0.03; echo complete) >output) >/dev/null 2>&1 &"
                    .formatted(delayMs));
        task.waitForOutput();
        assertThat(task.directory().resolve("output"))
            .satisfiesAnyOf(
                file -> assertThat(file).doesNotExist(),
                file -> assertThat(file).hasContent("complete"));
      }
    }
  }

  /** The cases run concurrently, because each takes one or two grace periods. */
  @Test
  void endsOrSaysWhatItWaitsFor() throws Exception {
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      TestTask stopped = fixture.launchTask("(" + GATE + "; echo complete) >output 2>&1 &");
      stopped.waitForHeartbeat();
      stopped.stopSandbox();
      TestTask serverAndWriter = fixture.launchTask(SERVER + "(" + GATE + ") &");
      TestTask sleeper = fixture.launchTask("sleep 600 &");
      TestTask failure = fixture.launchTask("sleep 600 & exit 3");
      TestTask daemon = fixture.launchTask("sleep 600 >daemon.log 2>&1 & echo >output");
      TestTask appender =
          fixture.launchTask("while sleep 0.1; do echo >>output; done >/dev/null 2>&1 &");
      TestTask shortJob =
          fixture.launchTask(
              "echo first >output; (sleep 0.3; echo last >>output) >/dev/null 2>&1 &");
      TestTask server = fixture.launchTask(SERVER);
      List<TestTask> outputWriters = new ArrayList<>();
      for (String command :
          List.of(
              "sleep 600 >output 2>&1 &",
              "mkdir -p output/a; sleep 600 >output/a/b 2>&1 &",
              ": >file; ln file output; sleep 600 >file 2>&1 &")) {
        outputWriters.add(fixture.launchTask(command));
      }

      outputWriters.add(launchInOverlay(fixture, "sleep 600 >undeclared 2>&1 &"));
      TestTask serverInBuild = launchInOverlay(fixture, SERVER);
      TestTask mapper = fixture.launchTask(MAPPER);
      assertThat(mapper.waitForExit()).isInstanceOf(SandboxExit.OutputIncomplete.class);
      assertThat(daemon.waitForOutput())
          .isEqualTo("\n[freezeframe: ending the background processes \"sleep 600\"]\n");
      assertThat(appender.waitForExit()).isInstanceOf(SandboxExit.OutputIncomplete.class);
      shortJob.waitForOutput();
      assertThat(shortJob.directory().resolve("output")).hasContent("first\nlast");
      assertThat(failure.waitForExit()).isEqualTo(new SandboxExit.Exited(3));
      for (TestTask task : outputWriters) {
        assertThat(task.waitForExit())
            .isInstanceOf(SandboxExit.OutputIncomplete.class)
            .asString()
            .contains("\"sleep 600\" still has the output");
      }
      assertThat(server.waitForExit()).isInstanceOf(SandboxExit.ServersKilled.class);
      assertThat(server.readLog()).contains("idle servers");
      waitUntil(() -> sleeper.readLog().contains("sleep 600"));
      assertThat(sleeper.exit()).isNotDone();
      assertThat(serverAndWriter.exit()).isNotDone();
      Files.createFile(serverAndWriter.directory().resolve("finish"));
      assertThat(serverAndWriter.waitForExit()).isInstanceOf(SandboxExit.ServersKilled.class);
      assertThat(serverInBuild.exit()).isNotDone();
      stopped.sandbox().thaw();
      finishTask(stopped);
      assertThat(stopped.directory().resolve("output")).hasContent("complete");
    }
  }

  /** The cases run concurrently, because a job that never ends takes the whole timeout. */
  @Test
  void killsOnlyIdleDaemonsWithoutFailing() throws Exception {
    String server =
        "python3 -c 'import socket; server = socket.create_server((\"127.0.0.1\", 0));"
            + " server.accept()'";
    String timedServer =
        server.replace("server.accept()", "server.settimeout(600); server.accept()");
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      List<TestTask> servers = new ArrayList<>();
      for (String job :
          List.of(
              "%s",
              "(%s | tee server.log & )",
              "%s 2>&- | cat",
              "sleep 600 2>&- | %s",
              "(%s | sed s/a/b/ & )")) {
        servers.add(fixture.launchTask(job.formatted(DAEMON + server) + " >/dev/null 2>&1 &"));
      }
      servers.add(
          fixture.launchTask(DAEMON + "sh -c '\"$@\"; true' sh " + server + " >/dev/null 2>&1 &"));
      servers.add(
          fixture.launchTask(
              DAEMON
                  + "python3 -c 'import socket; server = socket.socket(type=socket.SOCK_DGRAM);"
                  + " server.bind((\"127.0.0.1\", 0)); server.recv(1)' >/dev/null 2>&1 &"));
      List<TestTask> unfinishedJobs = new ArrayList<>();
      for (String job :
          List.of(
              "(sleep 600; echo >output)",
              "( (sleep 600; echo >output) & exec tail -f /dev/null)",
              "( (sleep 600; echo) | (read line; echo >output))",
              "sleep 600 2>&- | (read line; echo >output)",
              "(" + DAEMON + server + " & sleep 600; echo >output)",
              "sleep 600 2>&- | " + server,
              timedServer,
              "setsid " + timedServer,
              "env --chdir=/ " + timedServer,
              "python3 -c 'import time; time.sleep(600)'")) {
        unfinishedJobs.add(fixture.launchTask(job + " >/dev/null 2>&1 &"));
      }

      for (TestTask task : servers) {
        assertThat(task.waitForOutput()).contains("ending the background processes");
      }
      for (TestTask task : unfinishedJobs) {
        assertThat(task.exit().get(5, TimeUnit.MINUTES))
            .isInstanceOf(SandboxExit.OutputIncomplete.class)
            .asString()
            .contains("600", "still run 30 s after", "trap 'kill $!' EXIT");
      }
    }
  }

  @Test
  void killsAServerThatOnlyAClientCanWake() throws Exception {
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      String server = createServerCommand("tcp.accept()");
      String pipedServer = server.replace(" >/dev/null 2>&1", "");
      List<TestTask> tasks = new ArrayList<>(List.of(launchInOverlay(fixture, server + " &")));
      for (String job :
          List.of(
              server,
              "(%s; true) >&- 2>&-".formatted(server),
              "(%s | tee server.log) >/dev/null 2>&1".formatted(pipedServer),
              "%s 2>&- | cat >/dev/null 2>&1".formatted(pipedServer),
              "(%s | sed s/a/b/) >/dev/null 2>&1".formatted(pipedServer),
              createServerCommand("threading.Thread(target=tcp.accept).start()"),
              createServerCommand("pair = socket.socketpair(); select.select([tcp], [], [])"),
              createServerCommand(
                  "udp = socket.socket(type=socket.SOCK_DGRAM); udp.bind(address); udp.recv(1)"))) {
        tasks.add(fixture.launchTask(job + " &"));
      }

      for (TestTask task : tasks) {
        assertThat(task.waitForOutput()).contains("ending the background processes");
      }
    }
  }

  @Test
  void waitsForABlockedServerThatSomethingElseWakes() throws Exception {
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL);
        var outsideServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      List<TestTask> tasks = new ArrayList<>();
      for (String statements :
          List.of(
              "signal.signal(signal.SIGALRM, lambda *_: sys.exit()); signal.alarm(2); tcp.accept()",
              "tcp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack(\"ll\", 2, 0));"
                  + " tcp.accept()",
              "libc = ctypes.CDLL(None); timer = libc.timerfd_create(1, 0);"
                  + " libc.timerfd_settime(timer, 0, struct.pack(\"4l\", 0, 0, 2, 0), None);"
                  + " select.select([tcp, timer], [], [])",
              "threading.Thread(target=tcp.accept, daemon=True).start(); time.sleep(2)",
              "select.select([tcp, os.popen(\"sleep 2\")], [], [])",
              "select.select([tcp, socket.create_connection((\"127.0.0.1\", %d))], [], [])"
                  .formatted(outsideServer.getLocalPort()))) {
        tasks.add(fixture.launchTask(createServerCommand(statements) + " &"));
      }

      Socket connection = outsideServer.accept();
      for (TestTask task : tasks) {
        if (task.equals(tasks.getLast())) {
          connection.close();
        }
        task.waitForOutput();
        assertThat(task.directory().resolve("output")).hasContent("complete");
      }
    }
  }

  /** The process has the listening socket {@code tcp}, and writes the output at its exit. */
  private static String createServerCommand(String statements) {
    return """
        python3 -c 'import atexit, ctypes, os, select, signal, socket, struct, sys, threading, time
        atexit.register(lambda: open("output", "w").write("complete"))
        address = ("127.0.0.1", 0)
        tcp = socket.create_server(address)
        %s' >/dev/null 2>&1"""
        .formatted(statements);
  }

  /** The cases run concurrently, because a job that never ends takes the whole timeout. */
  @Test
  void doesNotMistakeAJobWithASocketForAnIdleServer() throws Exception {
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      List<TestTask> unfinishedJobs =
          launchPythonJobs(
              fixture,
              "udp.sendto(b\"\", peer.getsockname()); peer.close(); time.sleep(600)",
              "peer.close(); udp.bind(address); select.select([os.pipe()[0]], [], [])",
              "peer.close(); tcp.listen(); time.sleep(600)");
      List<TestTask> delayedWriters =
          launchPythonJobs(
              fixture,
              "tcp.listen(); select.select([tcp], [], [], 15)",
              "tcp.listen(); threading.Thread(target=tcp.accept, daemon=True).start();"
                  + " time.sleep(15)");
      List<TestTask> servers =
          launchPythonJobs(
              fixture,
              "select.select([peer], [], [])",
              "selector = select.poll(); selector.register(peer, select.POLLIN); selector.poll()",
              "selector = select.epoll(); selector.register(peer, select.EPOLLIN); selector.poll()",
              "socketserver.UDPServer(address, None).serve_forever()",
              "tcp.listen(); select.select([tcp], [], [], 600)",
              "tcp.listen(); any(select.select([tcp], [], [], 7)[0] for _ in range(600))",
              "tcp.listen(); [time.sleep(0.2) for _ in range(6000)]");

      for (TestTask task : delayedWriters) {
        task.waitForOutput();
        assertThat(task.directory().resolve("output")).hasContent("complete");
      }
      for (TestTask task : servers) {
        assertThat(task.waitForOutput()).contains("ending the background processes");
      }
      for (TestTask task : unfinishedJobs) {
        assertThat(task.exit().get(5, TimeUnit.MINUTES))
            .isInstanceOf(SandboxExit.OutputIncomplete.class);
      }
    }
  }

  @Test
  void buildEdgeWaitsForItsJobsAndServersExceptSccache() throws Exception {
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      Path marker = directory.resolve("marker");
      TestTask writer =
          launchInOverlay(
              fixture, "(sleep 1; echo >output; echo >'%s') >&- 2>&- &".formatted(marker));
      TestTask endlessJob = launchInOverlay(fixture, "(sleep 600; echo >output) >&- 2>&- &");
      String server =
          """
          %spython3 -c 'import ctypes, select, socket
          ctypes.CDLL(None).prctl(15, b"%s")
          select.select([socket.create_server(("127.0.0.1", 0))], [], [], %d)
          open("%s", "a").write("flushed\\n")' >/dev/null 2>&1 &
          """;
      Path report = directory.resolve("report");
      List<TestTask> lateWriters =
          List.of(
              launchInOverlay(fixture, server.formatted("", "server", 2, report)),
              launchInOverlay(fixture, server.formatted(DAEMON, "server", 2, report)));
      TestTask sccache = launchInOverlay(fixture, server.formatted(DAEMON, "sccache", 25, report));
      TestTask endlessServer =
          launchInOverlay(fixture, server.formatted("", "server", 600, report));

      writer.waitForOutput();
      assertThat(marker).exists();
      for (TestTask task : lateWriters) {
        task.waitForOutput();
      }
      assertThat(sccache.waitForOutput()).contains("ending the background processes");
      assertThat(report).hasContent("flushed\nflushed");
      assertThat(endlessServer.exit().get(5, TimeUnit.MINUTES))
          .isInstanceOf(SandboxExit.OutputIncomplete.class);
      assertThat(endlessJob.exit().get(5, TimeUnit.MINUTES))
          .isInstanceOf(SandboxExit.OutputIncomplete.class)
          .asString()
          .contains("sleep 600", "still run 30 s after");
    }
  }

  /**
   * Each daemon has the bound UDP socket {@code peer}, and writes the output after its statements.
   */
  private static List<TestTask> launchPythonJobs(LauncherFixture fixture, String... statements)
      throws Exception {
    List<TestTask> tasks = new ArrayList<>();
    for (String statement : statements) {
      tasks.add(
          fixture.launchTask(
              """
              python3 -c 'import os, select, socket, socketserver, threading, time
              output = os.path.abspath("output"); os.setsid(); os.chdir("/")
              address = ("127.0.0.1", 0)
              tcp = socket.socket(); tcp.bind(address)
              udp = socket.socket(type=socket.SOCK_DGRAM)
              peer = socket.socket(type=socket.SOCK_DGRAM); peer.bind(address)
              %s
              open(output, "w").write("complete")' >/dev/null 2>&1 &
              """
                  .formatted(statement)));
    }
    return tasks;
  }

  /** The procfs files of a process that is not dumpable, such as ssh-agent, belong to root. */
  @Test
  void endsAlthoughAnAgentForbidsInspection() throws Exception {
    try (var fixture = new LauncherFixture(directory, LauncherKind.SUBREAPER_SIGNAL)) {
      TestTask task =
          fixture.launchTask(
              """
              setsid env --chdir=/ python3 -c 'import ctypes, socket
              server = socket.create_server(("127.0.0.1", 0))
              ctypes.CDLL(None).prctl(15, b"key-agent")
              ctypes.CDLL(None).prctl(4, 0)
              server.accept()' >/dev/null 2>&1 &
              """);

      assertThat(task.waitForOutput()).contains("ending the background processes");
    }
  }

  @ParameterizedTest
  @EnumSource
  void keepsLogWhenStreamsAreReopened(LauncherKind kind) throws Exception {
    try (var fixture = new LauncherFixture(directory, kind)) {
      assertThat(
              fixture
                  .launchTask(
                      "echo a; echo b >/dev/stderr; echo c >/dev/stdout; echo d | tee /dev/stderr")
                  .waitForOutput())
          .isEqualTo("a\nb\nc\nd\nd\n");
      assertThat(fixture.launchTask("yes | head -c 3000000 >/dev/stdout").waitForOutput())
          .isEqualTo("y\n".repeat(1_500_000));
    }
  }

  @Test
  void reportsOutputThatCannotBeLogged() throws Exception {
    try (var fixture = new LauncherFixture(directory, LauncherKind.SUBREAPER_SIGNAL)) {
      assertThat(fixture.launchTask("ln -s /dev/full log; echo text").waitForExit())
          .isInstanceOf(SandboxExit.LogFailed.class)
          .asString()
          .contains("No space left on device");
    }
  }

  private static TestTask launchInOverlay(LauncherFixture fixture, String command)
      throws Exception {
    assumeTrue(fixture.supportsOverlays(), "overlay mounts are not permitted");
    Path target =
        Files.createTempDirectory(fixture.dataDirectory.resolveSibling("."), "build").normalize();
    var overlay =
        new OverlayMount(
            List.of(fixture.createDirectory()),
            fixture.createDirectory(),
            fixture.createDirectory(),
            target);
    return fixture.launchTask(command, List.of(), List.of(overlay), Optional.of(target));
  }

  private static String finishTask(TestTask task) throws Exception {
    task.waitForHeartbeat();
    Files.createFile(task.directory().resolve("finish"));
    return task.waitForOutput();
  }
}
