package dev.freezeframe.coordinator.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Message;
import dev.freezeframe.api.profile.RunProfile;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.control.CoordinatorSettings;
import dev.freezeframe.coordinator.profile.RunProfiler;
import dev.freezeframe.coordinator.raft.ReplicaOptions;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunPriority;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.transport.config.ClusterConfig;
import dev.freezeframe.transport.config.ClusterTimeouts;
import dev.freezeframe.transport.config.CoordinatorEndpoint;
import dev.freezeframe.transport.netty.NettyTransport;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.transport.tls.NodeCredentials;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the Raft directory and the blob store that each released version wrote. The script {@code
 * testing/create-stored-data} makes the archives. If this test fails, an upgrade would lose data.
 */
class StoredDataTest {
  /** Nothing listens or connects: a single replica elects itself without the network. */
  private static final CoordinatorEndpoint REPLICA =
      new CoordinatorEndpoint("coordinator-1", "replica.invalid", 1, 2);

  private static final ClusterConfig CLUSTER =
      new ClusterConfig("stored-data", List.of(REPLICA), ClusterTimeouts.DEFAULT);
  private static final Set<String> ARCHIVES_BEFORE_REPLAYS =
      Set.of("81491b7.tar.gz", "897d5b6f.tar.gz", "817b4cac.tar.gz");
  private static final int RECEIVER_TASK = 1;
  private static final int LINK_TASK = 1;
  private static final int REPORT_TASK = 2;

  @TempDir private Path directory;

  static List<Path> listArchives() throws IOException {
    return LocalFiles.listChildren(Path.of("../testing/stored-data"));
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void readsEveryRunAndBlob(Path archive) throws Exception {
    assertThat(
            new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", directory.toString())
                .start()
                .waitFor())
        .isZero();
    assertThat(directory.resolve("coordinator-1/data/raft/snapshots"))
        .isDirectoryContaining("glob:**/snapshot_*");

    List<RunView> runs = readRuns();

    // Half of the runs of each workflow are in the snapshot, and the others only in the log.
    List<RunView> workflowRuns = selectRuns(runs, "stored");
    List<RunView> replayRuns = selectRuns(runs, "replay");
    List<RunView> openRuns = selectRuns(runs, "open");
    boolean hasReplays = !ARCHIVES_BEFORE_REPLAYS.contains(archive.getFileName().toString());
    assertThat(runs).hasSize(hasReplays ? 17 : 9);
    BlobStore store = BlobStore.open(directory.resolve("worker-1/data/blobs"), Long.MAX_VALUE);
    try (var pins = new PinnedBundles(store, Incarnation.getDefaultInstance(), () -> {})) {
      for (int index : List.of(0, 2)) {
        checkSucceededRun(workflowRuns.get(index), store);
        checkFrozenRun(workflowRuns.get(index + 1));
        if (hasReplays) {
          checkReplays(replayRuns.get(index), replayRuns.get(index + 1));
          checkOpenRuns(openRuns.get(index), openRuns.get(index + 1));
        }
      }
      for (RunView run : runs) {
        checkNoUnknownFields(List.of(run.header(), run.tasks(), run.history()));
        checkBundles(run, store, pins);
      }
    }
  }

  private List<RunView> readRuns() throws Exception {
    NodeCredentials credentials =
        CertificateAuthority.create("test")
            .issueCredentials(REPLICA.getNodeAddress().identity(), List.of());
    try (Transport transport = NettyTransport.create(credentials);
        var coordinator =
            new ReplicatedCoordinator(
                new ReplicaOptions(
                    REPLICA.id(), CLUSTER, directory.resolve("coordinator-1/data/raft")),
                new CoordinatorSettings(Duration.ofHours(1)),
                transport)) {
      CoordinatorService service = coordinator.getService();
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .untilAsserted(() -> service.confirmLeadership().get());
      assertThat(service.getUsers()).containsKeys("before-snapshot", "after-snapshot");
      ClusterView cluster = service.getCluster().get();
      assertThat(cluster.workers())
          .containsOnlyKeys(new WorkerId("worker-1"), new WorkerId("worker-2"));
      return cluster.runs().stream().map(header -> service.getRun(header.getId()).join()).toList();
    }
  }

  private static void checkSucceededRun(RunView run, BlobStore store) throws IOException {
    assertThat(run.header().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
    assertThat(run.history())
        .extracting(EpochEvent::getKind)
        .endsWith(EpochEvent.Kind.RESTART, EpochEvent.Kind.RESUME);
    AttemptState link = run.tasks().get(LINK_TASK).getCurrent();
    assertThat(link.getNumber()).isEqualTo(2);
    RunProfile profile = new RunProfiler(run, List.of(), 0).buildProfile(true);
    assertThat(profile.complete()).isEqualTo(link.getResult().hasPhaseTimes());
    assertThat(profile.criticalPath())
        .extracting(RunProfile.CriticalTask::task)
        .contains(run.graph().getTaskName(LINK_TASK));
    assertThat(readBlob(store, link.getResult().getSaved().getBundle().getEntries(0).getFile()))
        .isEqualTo("source\n" + run.header().getId() + "\n");
    assertThat(readBlob(store, run.tasks().get(REPORT_TASK).getCurrent().getResult().getLog()))
        .isEqualTo("compiled\n");
  }

  private static void checkFrozenRun(RunView run) {
    // A new leader that has heard from no worker cannot confirm the freeze.
    assertThat(run.header().getState())
        .isIn(RunHeader.State.FROZEN, RunHeader.State.PARTIALLY_FROZEN);
    assertThat(run.header().getHitsList()).hasSize(1);
    assertThat(run.header().getBreakpointsList())
        .extracting(Breakpoint::getCondition)
        .contains("attempt > 1");
    assertThat(run.tasks())
        .extracting(TaskState::getPhase)
        .containsExactly(
            TaskState.Phase.SUCCEEDED, TaskState.Phase.ASSIGNED, TaskState.Phase.PENDING);
  }

  private static List<RunView> selectRuns(List<RunView> runs, String workflowName) {
    return runs.stream()
        .filter(run -> run.graph().getPlan().getSettings().getName().equals(workflowName))
        .toList();
  }

  private static void checkReplays(RunView succeeded, RunView frozen) {
    assertThat(succeeded.header().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
    assertThat(succeeded.tasks())
        .extracting(task -> task.getCurrent().getNumber())
        .containsExactly(2, 1);
    assertThat(frozen.header().getPriority()).isEqualTo(RunPriority.RUN_PRIORITY_HIGH);
    assertThat(frozen.header().getCoOwnersList()).containsExactly("before-snapshot");
    assertThat(frozen.tasks().get(RECEIVER_TASK).getCurrent().getAwaitedReplaysList()).hasSize(1);
  }

  private static void checkOpenRuns(RunView closed, RunView open) {
    assertThat(closed.header().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
    assertThat(closed.header().getIsOpen()).isFalse();
    assertThat(open.header().getIsOpen()).isTrue();
    assertThat(open.graph().getTaskName(0)).isEqualTo("appended");
  }

  private static void checkBundles(RunView run, BlobStore store, PinnedBundles pins)
      throws IOException {
    List<SavedBundle> bundles = new ArrayList<>(run.header().getSourceBundlesList());
    run.tasks().stream()
        .filter(task -> task.getPhase() == TaskState.Phase.SUCCEEDED)
        .forEach(task -> bundles.add(task.getCurrent().getResult().getSaved()));
    for (SavedBundle saved : bundles) {
      Set<Digest> blobs = FileTrees.listBlobs(saved.getBundle(), store);
      assertThat(pins.listBlobs(saved.getBundle().getId())).isNotEmpty().hasSameElementsAs(blobs);
      for (Digest blob : blobs) {
        assertThat(store.verifyBlob(blob)).isTrue();
      }
    }
  }

  /** Protobuf keeps a renumbered or removed field as an unknown one, without an error. */
  private static void checkNoUnknownFields(Object value) {
    if (value instanceof Collection<?> elements) {
      elements.forEach(StoredDataTest::checkNoUnknownFields);
    } else if (value instanceof Message message) {
      assertThat(message.getUnknownFields().asMap())
          .as(message.getDescriptorForType().getName())
          .isEmpty();
      checkNoUnknownFields(message.getAllFields().values());
    }
  }

  private static String readBlob(BlobStore store, Digest digest) throws IOException {
    var content = new ByteArrayOutputStream();
    store.copyBlob(digest, content);
    return content.toString(UTF_8);
  }
}
