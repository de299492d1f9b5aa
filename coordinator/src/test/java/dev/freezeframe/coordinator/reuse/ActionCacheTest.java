package dev.freezeframe.coordinator.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.ObservationTables;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.HostComparison;
import dev.freezeframe.protocol.HostComparisonRequest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SharedPinReceipt;
import dev.freezeframe.protocol.SharedPinRequest;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Looks up one compile, which has read /build/header and the host's /usr/bin/cc. */
class ActionCacheTest {
  private final List<RunView> runs = new CopyOnWriteArrayList<>();
  private final Map<WorkerId, WorkerState> workers = new TreeMap<>();
  private final Set<String> workersWithOtherCompiler = new HashSet<>();
  private final Set<String> workersWithCorruptCopy = new HashSet<>();
  private final List<WorkerId> calledWorkers = new CopyOnWriteArrayList<>();
  private final ActionCache cache = new ActionCache(new FakePorts());
  private final TaskPlan.Builder task =
      TaskPlan.newBuilder().setName("out").setCommand("cc").addOutputs("out").setCacheable(true);
  private final List<FileEntry> submittedFiles =
      new ArrayList<>(List.of(createFile("header", "1")));
  private TaskState.Builder state = TaskStates.NEW_TASK.toBuilder();
  private long searchPathHash = 1;
  private int runCount;

  @BeforeEach
  void addWorkersAndResult() throws IOException {
    Stream.of(new WorkerId("a"), new WorkerId("b"), new WorkerId("c"))
        .forEach(name -> workers.put(name, createWorker(name.value()).build()));
    task.getEdgeBuilder().setReplacesOutputs(true);
    addResult("1", _ -> {});
  }

  @Test
  void hitIsPinnedForTheAttemptAndIsNewerThanItsInputs() throws Exception {
    long headerTimeNanos = FileMetadata.getCurrentTimeNanos() + Duration.ofMinutes(5).toNanos();
    submittedFiles.set(
        0, createFile("header", "1").toBuilder().setModifiedTimeNs(headerTimeNanos).build());

    Verdict verdict = lookUp();

    assertThat(verdict.getDecided().getReason()).contains("run r1");
    assertThat(verdict.getCachedResult().getSaved().getHoldersList())
        .containsExactly(createReceipt(new WorkerId("a")), createReceipt(new WorkerId("b")));
    Bundle bundle = verdict.getCachedResult().getSaved().getBundle();
    assertThat(bundle.getId()).isEqualTo("r2.0.1");
    assertThat(bundle.getEntries(0).getModifiedTimeNs()).isGreaterThan(headerTimeNanos);
  }

  @Test
  void hitSupersedesAStaleAttempt() throws Exception {
    state.getRevalidationBuilder().getStaleBuilder().setNumber(1);

    assertThat(lookUp().getCachedResult().getSaved().getBundle().getId()).isEqualTo("r2.0.2");
  }

  @Test
  void olderCandidateHitsAndTheNewestExplainsAMiss() throws Exception {
    addResult("2", _ -> {});
    assertThat(lookUp().getCachedResult().getSaved().getBundle().getEntries(0).getFile())
        .isEqualTo(createFile("out", "compiled 1").getFile());

    submittedFiles.set(0, createFile("header", "3"));
    assertThat(explainMiss()).isEqualTo("/build/header has changed since run r2");
  }

  @Test
  void missWithoutACandidateCallsNoWorker() throws Exception {
    task.putEnvironment("CPATH", "/opt");

    assertThat(explainMiss()).isEmpty();
    assertThat(calledWorkers).isEmpty();
  }

  @Test
  void earlierOutputMattersOnlyToACommandThatUpdatesIt() throws Exception {
    submittedFiles.add(createFile("out", "earlier"));
    assertThat(lookUp().hasCachedResult()).isTrue();

    task.getEdgeBuilder().setReplacesOutputs(false);
    assertThat(explainMiss()).isEqualTo("/build/out has been created since run r1");
  }

  @Test
  void hostsOfTheWorkersThatCouldRunTheTaskMustMatch() throws Exception {
    workersWithOtherCompiler.add("c");
    assertThat(explainMiss()).isEqualTo("/usr/bin/cc has changed on worker c since run r1");

    WorkerState.Builder storageOnly = createWorker("c");
    storageOnly.getRegistrationBuilder().setSlots(0);
    workers.put(new WorkerId("c"), storageOnly.build());
    assertThat(lookUp().hasCachedResult()).isTrue();

    searchPathHash = 2;
    assertThat(explainMiss()).endsWith("worker a has another PATH");
  }

  @Test
  void resultOfAnEarlierSandboxIsAMissEvenWithAFixedPath() throws Exception {
    task.putEnvironment("PATH", "/usr/bin");
    addResult(
        "1",
        source ->
            source
                .getCurrentBuilder()
                .getResultBuilder()
                .getPurityBuilder()
                .clearHadWatchedMounts());

    assertThat(explainMiss()).endsWith("it ran in the sandbox of an earlier release");
  }

  @Test
  void otherHostPathsAreAMiss() throws Exception {
    task.addHostPaths("/tmp/sdk");

    assertThat(explainMiss()).isEmpty();
  }

  @Test
  void corruptOrLostCopyIsAMiss() throws Exception {
    workersWithCorruptCopy.add("b");
    assertThat(explainMiss()).contains("a copy is lost");

    workersWithCorruptCopy.clear();
    calledWorkers.clear();
    workers.put(new WorkerId("b"), createWorker("b").setFenced(true).build());
    assertThat(explainMiss()).contains("a copy is lost");
    assertThat(calledWorkers).isEmpty();
  }

  @Test
  void resultThatHasBeenIndexedIsNotUsedOnceItIsHiddenOrDeleted() throws Exception {
    assertThat(lookUp().hasCachedResult()).isTrue();

    RunView source = runs.getFirst();
    runs.set(
        0, new RunView(source.header(), source.graph(), List.of(TaskStates.NEW_TASK), List.of()));
    assertThat(explainMiss()).isEmpty();

    runs.removeFirst();
    assertThat(explainMiss()).isEmpty();
  }

  @Test
  void resultsThatDoNotFollowFromTheKeyAreNotUsed() throws Exception {
    runs.clear();
    addResult("1", source -> source.getOverrideBuilder().setCommand("cc -O0"));
    addResult("1", source -> source.getCurrentBuilder().getResultBuilder().setTouchedByExec(true));
    assertThat(explainMiss()).isEmpty();

    addResult(
        "1",
        source ->
            source
                .getCurrentBuilder()
                .getResultBuilder()
                .getPurityBuilder()
                .setObjection("it ran date"));
    assertThat(explainMiss()).endsWith("cannot be reused: it ran date");
  }

  @Test
  void restartedTaskExecutes() throws Exception {
    state.getRevalidationBuilder().setMustExecute(true);
    assertThat(explainMiss()).isEmpty();

    state = TaskStates.NEW_TASK.toBuilder();
    state.getOverrideBuilder().putEnvironment("DEBUG", "1");
    assertThat(explainMiss()).contains("a restart");
  }

  @Test
  void missNamesAnIdenticalTaskOfAnotherRunWhileThatIsInFlight() throws Exception {
    task.setCommand("cc -O2");
    Verdict first = lookUp();
    assertThat(first.hasIdenticalAttempt()).isFalse();
    assertThat(lookUp().getIdenticalAttempt()).isEqualTo(first.getAttempt());

    runs.removeIf(run -> run.header().getId().equals(first.getAttempt().getRun()));

    assertThat(lookUp().hasIdenticalAttempt()).isFalse();
  }

  private String explainMiss() throws InterruptedException {
    Explanation explanation = lookUp().getDecided();
    assertThat(explanation.getDecision()).isEqualTo(Explanation.Decision.EXECUTED);
    return explanation.getReason();
  }

  private Verdict lookUp() throws InterruptedException {
    RunView run = addRun(state);
    Verdict.Builder execution = Verdict.newBuilder().setAttempt(run.getCurrentAttempt(0));
    RunFiles files =
        new RunFiles(
            run,
            _ ->
                (_, _) -> {
                  throw new IOException("the root is inline");
                });
    return cache
        .reviseVerdicts(
            files, workers, List.of(execution.setDecided(Explanation.newBuilder()).build()))
        .getFirst();
  }

  private void addResult(String header, Consumer<TaskState.Builder> modify) throws IOException {
    TaskState.Builder source = TaskStates.NEW_TASK.toBuilder().setPhase(TaskState.Phase.SUCCEEDED);
    AttemptResult.Builder result = source.getCurrentBuilder().getResultBuilder();
    result.getPurityBuilder().setSearchPathHash(1).setHadWatchedMounts(true);
    result
        .getSavedBuilder()
        .addHolders(Incarnation.newBuilder().setWorker("a"))
        .addHolders(Incarnation.newBuilder().setWorker("b"))
        .getBundleBuilder()
        .addEntries(createFile("out", "compiled " + header));
    List<Observation> observations =
        List.of(
            observeFile("/build/header", header),
            Observation.newBuilder().setPath("/build/out").setType(Observation.Type.ABSENT).build(),
            observeFile("/usr/bin/cc", "compiler"));
    result
        .getObservationsBuilder()
        .setInlineContent(
            ObservationTables.encodeTable(ObservationTables.createTable(List.of(observations))));
    modify.accept(source);
    addRun(source);
  }

  private RunView addRun(TaskState.Builder taskState) {
    ByteString root = Directory.newBuilder().addAllEntries(submittedFiles).build().toByteString();
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder().addTasks(task);
    plan.getSettingsBuilder()
        .getWorkspaceBuilder()
        .setBuildDirectory("/build")
        .addRootsBuilder()
        .setPath("/build")
        .setDirectory(Digests.computeDigest(root))
        .setInlineContent(root);
    runCount++;
    RunHeader header =
        RunHeader.newBuilder()
            .setId("r" + runCount)
            .setNumber(runCount)
            .setHasReusableResults(true)
            .build();
    runs.add(
        new RunView(header, new TaskGraph(plan.build()), List.of(taskState.build()), List.of()));
    return runs.getLast();
  }

  private static FileEntry createFile(String path, String content) {
    Digest digest = Digests.computeDigest(ByteString.copyFromUtf8(content));
    return FileEntry.newBuilder().setPath(path).setFile(digest).setModifiedTimeNs(1).build();
  }

  private static Observation observeFile(String path, String content) {
    return Observation.newBuilder()
        .setPath(path)
        .setType(Observation.Type.FILE)
        .setDetail(createFile(path, content).getFile().getSha256())
        .build();
  }

  private static WorkerState.Builder createWorker(String name) {
    WorkerState.Builder worker = WorkerState.newBuilder();
    worker
        .getRegistrationBuilder()
        .setSlots(1)
        .getAddressBuilder()
        .setWorker(name)
        .setMachine(name);
    return worker;
  }

  private static Incarnation createReceipt(WorkerId worker) {
    return Incarnation.newBuilder().setWorker(worker.value()).setNonce(7).build();
  }

  private final class FakePorts implements CachePorts {
    @Override
    public Optional<List<RunHeader>> listRuns() {
      return Optional.of(runs.stream().map(RunView::header).toList());
    }

    @Override
    public Optional<RunView> findRun(String id) {
      return runs.stream().filter(run -> run.header().getId().equals(id)).findFirst();
    }

    @Override
    public boolean isSuspect(WorkerAddress worker) {
      return false;
    }

    @Override
    public Map<Digest, ByteString> readBlobs(WorkerAddress holder, Collection<Digest> digests) {
      calledWorkers.add(WorkerId.of(holder));
      return Map.of();
    }

    @Override
    public HostComparison compareHostFiles(WorkerAddress worker, HostComparisonRequest request) {
      calledWorkers.add(WorkerId.of(worker));
      assertThat(request.getObservationsList())
          .containsExactly(observeFile("/usr/bin/cc", "compiler"));
      HostComparison.Builder comparison =
          HostComparison.newBuilder().setSearchPathHash(searchPathHash);
      if (workersWithOtherCompiler.contains(worker.getWorker())) {
        comparison.putDifferences(0, observeFile("/usr/bin/cc", "other compiler"));
      }
      return comparison.build();
    }

    @Override
    public SharedPinReceipt sharePins(WorkerAddress holder, SharedPinRequest request) {
      calledWorkers.add(WorkerId.of(holder));
      SharedPinReceipt.Builder receipt =
          SharedPinReceipt.newBuilder().setIncarnation(createReceipt(WorkerId.of(holder)));
      if (!workersWithCorruptCopy.contains(holder.getWorker())) {
        request.getBundlesList().forEach(bundle -> receipt.addPinnedBundleIds(bundle.getId()));
      }
      return receipt.build();
    }
  }
}
