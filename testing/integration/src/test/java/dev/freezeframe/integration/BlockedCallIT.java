package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A thread that sleeps uninterruptibly delays no freeze, and the status names its call. */
class BlockedCallIT {
  /** The child's {@code close} waits for its parent, a FUSE server that never answers a flush. */
  private static final String SCRIPT =
      """
      import ctypes, os, signal, struct
      FUSE_OPEN, FUSE_FLUSH, FUSE_INIT, ENOSYS = 14, 25, 26, 38
      replies = {FUSE_INIT: struct.pack("4I2HI", 7, 22, 0, 0, 0, 0, 4096), FUSE_OPEN: bytes(16)}
      device = os.open("/dev/fuse", os.O_RDWR)
      open("file", "w").close()
      options = f"fd={device},rootmode=100000,user_id=0,group_id=0".encode()
      assert ctypes.CDLL(None).mount(b"test", b"file", b"fuse", 0, options) == 0
      if os.fork() == 0:
          os.close(device)
          os.close(os.open("file", os.O_RDONLY))
      while True:
          _, operation, request_id = struct.unpack_from("2IQ", os.read(device, 1 << 20))
          if operation == FUSE_FLUSH:
              break
          body = replies.get(operation, b"")
          os.write(device, struct.pack("IiQ", 16 + len(body), 0 if body else -ENOSYS, request_id) + body)
      append_line("blocked", "")
      signal.pause()
      """;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusNamesABlockedCallUntilItReturnsOrItsTaskEnds(boolean isServerMainProcess)
      throws IOException {
    assumeTrue(
        Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)
            && Files.isWritable(Path.of("/dev/fuse")),
        "a private FUSE mount needs namespaces and root");
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    probe.addPythonTask(
        workflow,
        "writer",
        (isServerMainProcess ? "" : "if os.fork(): time.sleep(600)\n") + SCRIPT);
    TestRun run = workflow.submit();
    probe.waitForLines("blocked", 1);

    RunStatus status = run.pauseThroughApi();

    assertThat(status.state()).isEqualTo(RunState.FROZEN);
    assertThat(status.blockedCalls())
        .singleElement()
        .satisfies(
            call -> assertThat(call.task() + " " + call.call()).matches("writer .* in close"));
    assertThat(cluster.getCli().run("status", run.id()).stdout())
        .contains("Blocked calls", "in close");

    // The end of the server aborts the call.
    ProcessHandle server =
        ProcessHandle.of(
                run.runJson("inspect", "writer")
                    .at("/processes/%d/pid".formatted(isServerMainProcess ? 0 : 1))
                    .asLong())
            .orElseThrow();
    server.destroyForcibly();

    waitUntil("the call has returned", () -> run.getStatus().path("blocked_calls").isEmpty());
    run.runJson("cancel");
  }
}
