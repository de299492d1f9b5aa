package dev.freezeframe.integration;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.freezeframe.integration.RemoteExecutionClient.ACTION_CACHE;
import static dev.freezeframe.integration.RemoteExecutionClient.BYTE_STREAM;
import static dev.freezeframe.integration.RemoteExecutionClient.CAPABILITIES;
import static dev.freezeframe.integration.RemoteExecutionClient.EXECUTION;
import static dev.freezeframe.integration.RemoteExecutionClient.STORAGE;
import static dev.freezeframe.integration.RemoteExecutionClient.computeDigest;
import static dev.freezeframe.integration.RemoteExecutionClient.createWrite;
import static dev.freezeframe.integration.RemoteExecutionClient.formatDigest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.cluster.UserRole;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.bazel.wire.ByteStreams;
import dev.freezeframe.bazel.wire.Reapi;
import dev.freezeframe.bazel.wire.Rpc;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.TokenClient;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.integration.RemoteExecutionClient.Call;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.UploadPlan;
import dev.freezeframe.protocol.WorkerIdList;
import io.grpc.Status;
import io.grpc.Status.Code;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The Remote Execution API of a shared gateway, without Bazel. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RemoteExecutionIT {
  private static final String TASK = "//lib:core/Run/out";

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--label", "pool=large");

  private static TestGateway gateway;
  private static String token;

  private final RemoteExecutionClient client = gateway.createClient(token);

  @BeforeAll
  static void startGateway() throws IOException {
    token = createToken("builder", UserRole.ENGINEER);
    // No run ends while a test on a loaded machine is between two calls.
    gateway = new TestGateway(cluster, "--idle-timeout", "1h");
  }

  @AfterAll
  static void stopGateway() {
    gateway.close();
  }

  @Test
  void requiresAnEngineersToken() {
    String revoked = createToken("former", UserRole.ENGINEER);
    assertThat(getCapabilitiesCode(revoked)).isEqualTo(Code.OK);
    new TokenClient(cluster.getClient().getConnection()).revokeToken("former");

    assertThat(getCapabilitiesCode("")).isEqualTo(Code.UNAUTHENTICATED);
    assertThat(getCapabilitiesCode("not a token")).isEqualTo(Code.UNAUTHENTICATED);
    assertThat(getCapabilitiesCode("unknown")).isEqualTo(Code.UNAUTHENTICATED);
    assertThat(getCapabilitiesCode(createToken("reader", UserRole.VIEWER)))
        .isEqualTo(Code.PERMISSION_DENIED);
    Polling.waitUntil("the revocation", () -> getCapabilitiesCode(revoked) == Code.UNAUTHENTICATED);
  }

  @Test
  void invalidWritesStoreNothing() throws IOException {
    ByteString content = copyFromUtf8("the real content");
    Reapi.Digest digest = computeDigest(content);
    String zstd = "compressed-blobs/zstd";

    for (ByteStreams.WriteRequest.Builder write :
        List.of(
            createWrite("blobs", digest, copyFromUtf8("the fake content")),
            createWrite("blobs", digest, content.substring(1)),
            createWrite("blobs", digest, content.concat(content)),
            createWrite("blobs", digest, content).setWriteOffset(1),
            createWrite("blobs", digest, content).setFinishWrite(false),
            createWrite("blobs", digest.toBuilder().setHash("abc").build(), content),
            createWrite("compressed-blobs/brotli", digest, content),
            createWrite(zstd, digest, content),
            createWrite(zstd, digest, ByteString.copyFrom(Zstd.compress(new byte[50 << 20]))))) {
      assertThat(getCode(BYTE_STREAM + "Write", write.build()))
          .as(write.getResourceName())
          .isEqualTo(Code.INVALID_ARGUMENT);
    }
    assertThat(
            getCode(
                BYTE_STREAM + "Write",
                createWrite("blobs", digest, ByteString.copyFrom(new byte[9 << 20])).build()))
        .isEqualTo(Code.RESOURCE_EXHAUSTED);
    assertThat(getCode(ACTION_CACHE + "UpdateActionResult", digest))
        .isEqualTo(Code.PERMISSION_DENIED);

    assertThat(client.isMissing(digest)).isTrue();
    assertThatThrownBy(() -> client.readBlob(digest)).hasMessageStartingWith("NOT_FOUND");
    assertThat(client.readBlob(client.uploadBlob(content))).isEqualTo(content);
  }

  @Test
  void streamsCompressedBlobsAndRanges() throws IOException {
    byte[] content = new byte[700_000];
    new Random(1).nextBytes(content);
    Reapi.Digest digest = computeDigest(ByteString.copyFrom(content));
    ByteString compressed = ByteString.copyFrom(Zstd.compress(content));
    var first =
        createWrite("compressed-blobs/zstd", digest, compressed.substring(0, 1000))
            .setFinishWrite(false)
            .build();
    var last =
        ByteStreams.WriteRequest.newBuilder()
            .setWriteOffset(1000)
            .setData(compressed.substring(1000))
            .setFinishWrite(true)
            .build();

    for (long expectedSize : List.of((long) compressed.size(), -1L)) {
      assertThat(
              client
                  .startCall(BYTE_STREAM + "Write", first, last)
                  .awaitResponse(ByteStreams.WriteResponse.parser())
                  .getCommittedSize())
          .isEqualTo(expectedSize);
    }

    var read = ByteStreams.ReadRequest.newBuilder().setReadOffset(10);
    ByteString suffix =
        client.readResource(read.setResourceName("compressed-blobs/zstd/" + formatDigest(digest)));
    assertThat(Zstd.decompress(suffix.toByteArray(), content.length))
        .isEqualTo(Arrays.copyOfRange(content, 10, content.length));
    assertThat(
            client.readResource(
                read.setResourceName("a/b/blobs/" + formatDigest(digest)).setReadLimit(5)))
        .isEqualTo(ByteString.copyFrom(content, 10, 5));
    assertThat(getCode(BYTE_STREAM + "Read", read.setReadOffset(content.length + 1).build()))
        .isEqualTo(Code.OUT_OF_RANGE);
  }

  @Test
  void batchesHaveAStatusForEachBlobAndTreesHavePages() throws IOException {
    Reapi.Directory leaf =
        Reapi.Directory.newBuilder().addFiles(createFile("leaf", "batch")).build();
    Reapi.Digest leafDigest = computeDigest(leaf.toByteString());
    Reapi.Digest absent = computeDigest(copyFromUtf8("absent"));
    var update = Reapi.BatchUpdateBlobsRequest.newBuilder();
    update.addRequestsBuilder().setDigest(leafDigest).setData(leaf.toByteString());
    update.addRequestsBuilder().setDigest(absent).setData(copyFromUtf8("others"));
    var read = Reapi.BatchReadBlobsRequest.newBuilder().addDigests(leafDigest).addDigests(absent);
    Reapi.Directory.Builder root = Reapi.Directory.newBuilder();
    root.addDirectoriesBuilder().setName("a").setDigest(leafDigest);

    assertThat(
            client
                .startCall(STORAGE + "BatchUpdateBlobs", update.build())
                .awaitResponse(Reapi.BatchUpdateBlobsResponse.parser())
                .getResponsesList())
        .extracting(response -> toCode(response.getStatus()))
        .containsExactly(Code.OK, Code.INVALID_ARGUMENT);
    assertThat(
            client
                .startCall(STORAGE + "BatchReadBlobs", read.build())
                .awaitResponse(Reapi.BatchReadBlobsResponse.parser())
                .getResponsesList())
        .extracting(response -> List.of(toCode(response.getStatus()), response.getData()))
        .containsExactly(
            List.of(Code.OK, leaf.toByteString()), List.of(Code.NOT_FOUND, ByteString.EMPTY));
    assertThat(
            getCode(
                STORAGE + "BatchReadBlobs",
                read.addDigests(absent.toBuilder().setSizeBytes(Long.MAX_VALUE)).build()))
        .isEqualTo(Code.INVALID_ARGUMENT);
    assertThat(
            client
                .startCall(
                    STORAGE + "GetTree",
                    Reapi.GetTreeRequest.newBuilder()
                        .setRootDigest(client.uploadMessage(root))
                        .setPageSize(1)
                        .build())
                .awaitResponses())
        .containsExactly(
            Reapi.GetTreeResponse.newBuilder()
                .addDirectories(root)
                .setNextPageToken("1")
                .build()
                .toByteString(),
            Reapi.GetTreeResponse.newBuilder().addDirectories(leaf).build().toByteString());
  }

  @Test
  void returnsEveryKindOfOutputAndCachesIt() throws IOException {
    Reapi.Command.Builder command =
        createCommand(
                "cat link >d/out; grep -z -e ^a.b= -e ^IFS= /proc/$$/environ >>d/out; chmod +x d/out; mkdir -p tree/sub;"
                    + " echo nested >tree/sub/f; ln -s nowhere d/link; echo \"it's\" a warning")
            .setWorkingDirectory("src")
            .clearOutputPaths()
            .addAllOutputPaths(List.of("absent", "d/link", "d/out", "tree", "tree/sub/f"));
    command.addEnvironmentVariablesBuilder().setName("a.b").setValue("$HOME");
    command.addEnvironmentVariablesBuilder().setName("IFS").setValue(":");
    Reapi.Directory.Builder sources =
        Reapi.Directory.newBuilder().addFiles(createFile("in", "input "));
    sources.addSymlinksBuilder().setName("link").setTarget("in");
    Reapi.Action.Builder action = client.createAction(command, nestDirectory("src", sources));
    action.getPlatformBuilder().addPropertiesBuilder().setName("pool").setValue("large");
    assertThat(client.lookUpAction(action).awaitStatus().getCode()).isEqualTo(Code.NOT_FOUND);

    Reapi.ExecuteResponse response = client.executeAction(action);

    Reapi.ActionResult result = response.getResult();
    assertThat(response.getCachedResult()).isFalse();
    assertThat(client.readBlob(result.getStderrDigest()).toStringUtf8())
        .isEqualTo("it's a warning\n");
    assertThat(result.getOutputFilesList())
        .extracting(file -> file.getPath() + " " + file.getIsExecutable())
        .containsExactly("d/out true", "tree/sub/f false");
    assertThat(client.readFirstOutput(response)).isEqualTo("input a.b=$HOME\0IFS=:\0");
    assertThat(result.getOutputSymlinks(0).getTarget()).isEqualTo("nowhere");
    Reapi.Tree tree =
        Reapi.Tree.parseFrom(client.readBlob(result.getOutputDirectories(0).getTreeDigest()));
    assertThat(tree.getRoot().getDirectories(0).getDigest())
        .isEqualTo(computeDigest(tree.getChildren(0).toByteString()));
    assertThat(client.readBlob(tree.getChildren(0).getFiles(0).getDigest()).toStringUtf8())
        .isEqualTo("nested\n");

    RemoteExecutionClient later = gateway.createClient(token);
    Reapi.ActionResult cached =
        later.lookUpAction(action).awaitResponse(Reapi.ActionResult.parser());
    assertThat(cached.toBuilder().clearExecutionMetadata().build())
        .isEqualTo(result.toBuilder().clearExecutionMetadata().build());
    assertThat(findRun(later).listTasks()).containsOnlyKeys(TASK);
  }

  @Test
  void failuresAndUncacheableActionsExecuteAgain() throws IOException {
    Reapi.Action.Builder failing = createAction("echo report >out; exit 3");
    Reapi.Action.Builder uncacheable = createAction("echo uncached >out").setDoNotCache(true);
    Reapi.Action.Builder endless = createAction("sleep 1000");
    endless.getTimeoutBuilder().setNanos(1_000_000);

    for (int repetition = 0; repetition < 2; repetition++) {
      Reapi.ExecuteResponse failure = client.executeAction(failing);
      assertThat(failure.getResult().getExitCode()).isEqualTo(3);
      assertThat(toCode(failure.getStatus())).isEqualTo(Code.OK);
      assertThat(client.readFirstOutput(failure)).isEqualTo("report\n");
      assertThat(client.executeAction(uncacheable).getCachedResult()).isFalse();
    }
    assertThat(toCode(client.executeAction(endless).getStatus())).isEqualTo(Code.DEADLINE_EXCEEDED);
    assertThat(findRun(client).listTasks().values())
        .hasSize(5)
        .allSatisfy(task -> assertThat(task.path("worker").asText()).startsWith("worker-"));
  }

  @Test
  void namesMissingInputsAndExecutesOnceTheyAreUploaded() throws IOException {
    ByteString content = copyFromUtf8("uploaded late");
    Reapi.Directory.Builder root = Reapi.Directory.newBuilder();
    root.addFilesBuilder().setName("in").setDigest(computeDigest(content));
    Reapi.Action.Builder action = client.createAction(createCommand("cp in out"), root);

    Rpc.Status status = client.executeAction(action).getStatus();

    assertThat(toCode(status)).isEqualTo(Code.FAILED_PRECONDITION);
    assertThat(status.getDetails(0).unpack(Rpc.PreconditionFailure.class).getViolationsList())
        .extracting(violation -> violation.getType() + " " + violation.getSubject())
        .containsExactly("MISSING blobs/" + formatDigest(computeDigest(content)));
    client.uploadBlob(content);
    assertThat(client.readFirstOutput(client.executeAction(action))).isEqualTo("uploaded late");
  }

  @Test
  void refusesInvalidActions() throws IOException {
    Reapi.Directory.Builder empty = Reapi.Directory.newBuilder();
    Reapi.FileNode file = createFile("same", "");
    Reapi.Directory.Builder exponential = Reapi.Directory.newBuilder().addFiles(file);
    for (int level = 0; level < 21; level++) {
      exponential = nestDirectory("a", exponential);
      exponential.addDirectories(exponential.getDirectories(0).toBuilder().setName("b"));
    }
    Reapi.Action.Builder unmatched = createAction("true");
    unmatched.getPlatformBuilder().addPropertiesBuilder().setName("pool").setValue("gpu");
    Map<String, Reapi.Action.Builder> actionsByMessage =
        Map.of(
            "not a valid name",
            client.createAction(
                createCommand("true"), empty.clone().addFiles(createFile("..", ""))),
            "twice",
            client.createAction(createCommand("true"), empty.clone().addFiles(file).addFiles(file)),
            "more than 1000000",
            client.createAction(createCommand("true"), exponential),
            "leaves the directory",
            client.createAction(createCommand("true").addOutputPaths("../out"), empty),
            "NUL",
            createAction("echo \0"),
            "no arguments",
            client.createAction(Reapi.Command.newBuilder(), empty),
            "not a valid Command",
            createAction("true").setCommandDigest(client.uploadBlob(copyFromUtf8("text"))));

    for (Map.Entry<String, Reapi.Action.Builder> entry : actionsByMessage.entrySet()) {
      Rpc.Status status = client.executeAction(entry.getValue()).getStatus();
      assertThat(status.getMessage()).contains(entry.getKey());
      assertThat(toCode(status)).isEqualTo(Code.INVALID_ARGUMENT);
    }
    Rpc.Status withoutWorker = client.executeAction(unmatched).getStatus();
    assertThat(withoutWorker.getMessage()).contains("{pool=gpu}");
    assertThat(toCode(withoutWorker)).isEqualTo(Code.FAILED_PRECONDITION);
    assertThat(findRun(client).listTasks()).isEmpty();
  }

  @Test
  void breakpointStopsACachedActionWhoseResultCannotBeChanged() throws IOException {
    Reapi.Action.Builder action = createAction("echo original >out");
    gateway.createClient(token).executeAction(action);
    TestRun run = openRun(client);
    cluster
        .getClient()
        .setBreakpoint(run.id(), BreakpointRequest.of("*/Run/*", "after", null, true));

    assertThat(client.lookUpAction(action).awaitStatus().getCode()).isEqualTo(Code.NOT_FOUND);
    String operation = client.startExecution(action).abandonOperation();
    run.waitUntilFrozen();
    assertThatThrownBy(
            () ->
                cluster
                    .getClient()
                    .restartTask(
                        run.id(),
                        CommandRequest.newBuilder().setTask(TASK).setCommand("true").build()))
        .hasMessageContaining("--debug");
    cluster
        .getCli()
        .run("exec", run.id(), TASK, "--", "sh", "-c", "echo changed >out")
        .expectSuccess();
    run.resumeThroughApi();

    Call wait =
        client.startCall(
            EXECUTION + "WaitExecution",
            Reapi.WaitExecutionRequest.newBuilder().setName(operation).build());
    assertThat(client.readFirstOutput(wait.awaitExecution())).isEqualTo("original\n");
    assertThatThrownBy(() -> run.restartThroughApi(TASK))
        .hasMessageContaining("Bazel has received");
    assertThat(
            getCode(
                EXECUTION + "WaitExecution",
                Reapi.WaitExecutionRequest.newBuilder().setName("other").build()))
        .isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void debugSessionSharesOnlyUnchangedResults() throws IOException {
    Reapi.Directory.Builder root =
        nestDirectory("src", Reapi.Directory.newBuilder().addFiles(createFile("in", "bug")));
    Reapi.Action.Builder failing = client.createAction(createCommand("grep fix src/in >out"), root);
    Reapi.Action.Builder unchanged = createAction("echo unchanged >out");
    TestRun run = openRun(client);
    cluster.getClient().setBreakpoint(run.id(), BreakpointRequest.of("*", "failure"));
    Call execution = client.startExecution(addDebugSession(failing));
    run.waitUntilFrozen();
    assertThat(execution.isDone()).isFalse();

    Path fix = Files.writeString(cluster.createDirectory("fix").resolve("in"), "fix");
    run.runCommand("restart", TASK, "--source", "src/other=" + fix).expectExitCode(2);
    run.runJson("restart", TASK, "--source", "src/in=" + fix);
    run.resumeThroughApi();

    assertThat(client.readFirstOutput(execution.awaitExecution())).isEqualTo("fix\n");
    client.executeAction(addDebugSession(unchanged));
    RemoteExecutionClient later = gateway.createClient(token);
    assertThat(later.executeAction(unchanged).getCachedResult()).isTrue();
    assertThat(later.executeAction(failing).getResult().getExitCode()).isEqualTo(1);
    assertThat(later.executeAction(addDebugSession(failing)).getResult().getExitCode())
        .isEqualTo(1);
  }

  @Test
  void changeInGdbIsDiscardedOutsideADebugSession() throws IOException {
    TaskProbe probe = cluster.createProbe();

    Reapi.ExecuteResponse response = changeAnswerInGdb(createAnswerAction(probe), probe);

    assertThat(client.readFirstOutput(response)).isEqualTo("0");
    assertThat(probe.listStartedAttempts("answer")).hasSizeGreaterThan(1);
  }

  @Test
  void changeInGdbInADebugSessionIsNotCached() throws IOException {
    TaskProbe probe = cluster.createProbe();
    Reapi.Action.Builder action = createAnswerAction(probe);

    Reapi.ExecuteResponse response = changeAnswerInGdb(addDebugSession(action), probe);

    assertThat(client.readFirstOutput(response)).isEqualTo("42");
    RemoteExecutionClient later = gateway.createClient(token);
    assertThat(later.readFirstOutput(later.executeAction(action))).isEqualTo("0");
  }

  /** The action's only process writes its variable {@code answer} once the gate is open. */
  private Reapi.Action.Builder createAnswerAction(TaskProbe probe) {
    String script =
        """
        cat >tool.c <<EOF
        #include <stdio.h>
        #include <unistd.h>
        int answer = 0;
        int main(void) {
          FILE *started = fopen("$PROBE/started", "w");
          fputs("yes\\n", started);
          fclose(started);
          while (access("$PROBE/end.gate", F_OK)) usleep(20000);
          fprintf(fopen("out", "w"), "%d", answer);
        }
        EOF
        cc -g tool.c -o tool && exec ./tool""";
    return createAction("FREEZEFRAME_TASK=answer; " + probe.createCommand(script));
  }

  private Reapi.ExecuteResponse changeAnswerInGdb(Reapi.Action.Builder action, TaskProbe probe)
      throws IOException {
    Call execution = client.startExecution(action);
    probe.waitForLines("started", 1);
    TestRun run = findRun(client);
    run.pause();
    cluster
        .getCli()
        .run("gdb", run.id(), TASK, "--", "-batch", "-ex", "set var answer = 42")
        .expectSuccess();
    run.resume();
    probe.openGate("end");
    return execution.awaitExecution();
  }

  @Test
  void pausedRunAnswersLookupsAndHoldsHitsUntilItIsResumedOrCancelled() throws IOException {
    Reapi.Action.Builder cached = createAction("echo paused >out");
    gateway.createClient(token).executeAction(cached);
    TestRun run = openRun(client);
    run.pauseThroughApi();

    assertThat(client.lookUpAction(cached).awaitStatus().getCode()).isEqualTo(Code.NOT_FOUND);
    Call hit = client.startExecution(cached);
    Call endless = client.startExecution(createAction("sleep 1000; echo cancelled"));
    Polling.waitUntil("the pending task", () -> run.listTasks().containsKey(TASK));
    assertThat(hit.isDone()).isFalse();
    run.resumeThroughApi();
    assertThat(hit.awaitExecution().getCachedResult()).isTrue();
    Polling.waitUntil(
        "the endless task",
        () ->
            run.listTasks().values().stream()
                .anyMatch(task -> task.path("state").asText().equals("running")));
    cluster.getClient().cancelRun(run.id());

    assertThat(endless.awaitExecution().getStatus().getMessage()).contains("cancelled");
  }

  /**
   * A gateway needs all inputs on one pair of workers. A worker that stalls between two calls also
   * changes the pair, so one of three outputs suffices.
   */
  @Test
  void largeOutputIsStagedOnTheWorkersOfItsPlacementKey() throws IOException {
    for (int index = 0; index < 3; index++) {
      Reapi.Digest output =
          client
              .executeAction(createAction("yes " + index + " | head -c 17M >out"))
              .getResult()
              .getOutputFiles(0)
              .getDigest();
      if (isStagedOnOtherWorkersThanItsHolders(output)) {
        return;
      }
    }
    fail("each output was staged on other workers than the other inputs of its placement key");
  }

  private static boolean isStagedOnOtherWorkersThanItsHolders(Reapi.Digest output)
      throws IOException {
    Digest digest =
        Digest.newBuilder()
            .setSha256(ByteString.fromHex(output.getHash()))
            .setSizeBytes(output.getSizeBytes())
            .build();
    List<String> holders =
        WorkerIdList.parseFrom(sendMessage(ApiCall.post("/v1/blobs/locate"), digest))
            .getWorkersList();
    for (int key = 0; key < 100; key++) {
      Set<String> ranked = stageBlobs(key, List.of());
      if (!holders.containsAll(ranked)) {
        return stageBlobs(key, List.of(digest)).equals(ranked);
      }
    }
    return false;
  }

  /** Returns the workers of the plan. */
  private static Set<String> stageBlobs(int placementKey, List<Digest> digests) throws IOException {
    byte[] reply =
        sendMessage(
            ApiCall.post("/v1/blobs/stage")
                .withQuery("key", placementKey)
                .withServerWait(Duration.ofMinutes(1)),
            DigestList.newBuilder().addAllDigests(digests).build());
    return Set.copyOf(UploadPlan.parseFrom(reply).getWorkersList());
  }

  private static byte[] sendMessage(ApiCall call, MessageLite request) {
    return cluster
        .getClient()
        .getConnection()
        .send(call.withBody(MediaTypes.PROTOBUF, request.toByteArray()));
  }

  /** Runs last, because a result on a worker that has just failed is no cache hit. */
  @Test
  @Order(Integer.MAX_VALUE)
  void actionAndUndownloadedOutputsSurviveTheLeaderAWorkerAndTheGateway() throws IOException {
    Reapi.ExecuteResponse produced =
        client.executeAction(createAction("mkdir out; seq 300000 >out/large"));
    Reapi.FileNode large =
        Reapi.Tree.parseFrom(
                client.readBlob(produced.getResult().getOutputDirectories(0).getTreeDigest()))
            .getRoot()
            .getFiles(0);
    TaskProbe probe = cluster.createProbe();
    // A probe names its files after the task.
    Reapi.Action.Builder gated =
        createAction(
            "FREEZEFRAME_TASK=gated; "
                + probe.createCommand("wait_for_gate end; echo survived >out"));
    RemoteExecutionClient waiting = gateway.createClient(token);
    Call execution = waiting.startExecution(gated);
    probe.waitForStart("gated");
    String worker = findRun(waiting).getTask(TASK).path("worker").asText();

    cluster.killNode(cluster.findLeader().id());
    cluster.killNode(worker);
    cluster.start();
    probe.waitForLines("gated.starts", 2);
    probe.openGate("end");

    assertThat(waiting.readFirstOutput(execution.awaitExecution())).isEqualTo("survived\n");
    try (TestGateway nextGateway = new TestGateway(cluster, "--idle-timeout", "1s")) {
      RemoteExecutionClient later = nextGateway.createClient(token);
      assertThat(later.isMissing(large.getDigest())).isFalse();
      assertThat(computeDigest(later.readBlob(large.getDigest()))).isEqualTo(large.getDigest());
      Reapi.Action.Builder consumer =
          later.createAction(
              createCommand("tail -n 1 large >out"), Reapi.Directory.newBuilder().addFiles(large));
      assertThat(later.readFirstOutput(later.executeAction(consumer))).isEqualTo("300000\n");
      findRun(later).waitUntilSucceeded();
    }
  }

  private static String createToken(String name, UserRole role) {
    return new TokenClient(cluster.getClient().getConnection()).createToken(name, role, false);
  }

  private static Code getCapabilitiesCode(String bearerToken) {
    return gateway
        .createClient(bearerToken)
        .startCall(CAPABILITIES, Reapi.GetCapabilitiesRequest.getDefaultInstance())
        .awaitStatus()
        .getCode();
  }

  private Code getCode(String method, MessageLite request) {
    return client.startCall(method, request).awaitStatus().getCode();
  }

  private static Code toCode(Rpc.Status status) {
    return Status.fromCodeValue(status.getCode()).getCode();
  }

  private static Reapi.Command.Builder createCommand(String script) {
    return Reapi.Command.newBuilder()
        .addAllArguments(List.of("sh", "-c", script))
        .addOutputPaths("out");
  }

  private Reapi.Action.Builder createAction(String script) {
    return client.createAction(createCommand(script), Reapi.Directory.newBuilder());
  }

  private static Reapi.Action.Builder addDebugSession(Reapi.Action.Builder action) {
    Reapi.Action.Builder inSession = action.clone();
    inSession
        .getPlatformBuilder()
        .addPropertiesBuilder()
        .setName("freezeframe-debug-session")
        .setValue("1");
    return inSession;
  }

  private Reapi.FileNode createFile(String name, String content) {
    return Reapi.FileNode.newBuilder()
        .setName(name)
        .setDigest(client.uploadBlob(copyFromUtf8(content)))
        .build();
  }

  private Reapi.Directory.Builder nestDirectory(String name, Reapi.Directory.Builder child) {
    return Reapi.Directory.newBuilder()
        .addDirectories(
            Reapi.DirectoryNode.newBuilder().setName(name).setDigest(client.uploadMessage(child)));
  }

  /** The first lookup of an invocation creates its run. */
  private static TestRun openRun(RemoteExecutionClient invocation) {
    invocation.lookUpAction(Reapi.Action.newBuilder()).awaitStatus();
    return findRun(invocation);
  }

  private static TestRun findRun(RemoteExecutionClient invocation) {
    return cluster.getClient().listRuns().runs().stream()
        .filter(run -> run.name().endsWith(invocation.getInvocationId()))
        .map(run -> new TestRun(cluster, run.run()))
        .findFirst()
        .orElseThrow();
  }
}
