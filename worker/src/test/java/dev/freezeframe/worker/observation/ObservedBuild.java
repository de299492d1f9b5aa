package dev.freezeframe.worker.observation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.action.DigestCache;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.worker.overlay.Layer;
import dev.freezeframe.worker.overlay.LayerIndex;
import dev.freezeframe.worker.overlay.LayerLayout;
import dev.freezeframe.worker.overlay.LayerView;
import dev.freezeframe.worker.sandbox.LauncherFixture;
import dev.freezeframe.worker.sandbox.LauncherKind;
import dev.freezeframe.worker.sandbox.OverlayMount;
import dev.freezeframe.worker.sandbox.TestTask;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs observed commands in a real sandbox, whose one root is also the build directory. */
final class ObservedBuild implements AutoCloseable {
  final Path root;

  /** A directory of the host, which commands reach as {@code ../host}. */
  final Path hostDirectory;

  final AttemptSpecification.Builder specification = AttemptSpecification.newBuilder();
  private final LauncherFixture fixture;
  private final LayerLayout layout;
  private final Path lowerLayer;
  private final DigestCache digests = new DigestCache();

  /** A command that has been launched. */
  record Execution(TestTask task, AccessRecorder recorder) {}

  ObservedBuild(Path directory, LauncherKind kind) throws IOException {
    fixture = new LauncherFixture(directory, kind);
    root = directory.toRealPath().resolve("root");
    hostDirectory = Files.createDirectory(root.resolveSibling("host"));
    specification
        .getOverlayBuilder()
        .getWorkspaceBuilder()
        .setBuildDirectory(root.toString())
        .addRootsBuilder()
        .setPath(root.toString());
    layout = new LayerLayout(specification.getOverlay().getWorkspace());
    lowerLayer = createLayer();
    if (!fixture.supportsOverlays()) {
      close();
      assumeTrue(false, "overlay mounts are not permitted");
    }
  }

  /** Runs {@code script} in the directory that later commands find at the root. */
  void createFiles(String script) throws Exception {
    runSetup(layout.resolveRoot(lowerLayer, root), script);
  }

  /** Returns once the files' ctimes are old enough to prove that they do not change. */
  void createHostFiles(String script) throws Exception {
    runSetup(hostDirectory, script);
    FileStatus marker = FileStatus.readStatus(Files.createTempFile(root.getParent(), "time", ""));
    LauncherFixture.waitUntil(() -> marker.isStableSince(Instant.now()));
  }

  Execution launchCommand(String command) throws IOException {
    var mount =
        new OverlayMount(
            List.of(lowerLayer),
            createLayer(),
            fixture.createDirectory(),
            layout.resolveRoot(Path.of(""), root),
            root);
    var recorder =
        new AccessRecorder(new RootPaths(List.of(root.toString()), List.of(listLinkNames())));
    return new Execution(
        fixture.launchTask(
            command, List.of(), List.of(mount), Optional.of(root), Optional.of(recorder)),
        recorder);
  }

  /** Requires the command to succeed. */
  Optional<List<Observation>> waitForObservations(Execution execution) throws Exception {
    execution.task().waitForOutput();
    return execution.recorder().collectObservations(createScope(), digests);
  }

  /** Requires the command to succeed and to be unobservable. */
  List<String> listPartiallyObservedPaths(String command) throws Exception {
    Execution execution = launchCommand(command);
    if (waitForObservations(execution).isPresent()) {
      throw new AssertionError("the command is observable: " + command);
    }
    return execution.recorder().collectPartialObservations(createScope(), digests).stream()
        .map(Observation::getPath)
        .toList();
  }

  ObservationScope createScope() throws Exception {
    var layer =
        new Layer(
            List.of(lowerLayer),
            List.of(lowerLayer),
            Map.of(),
            new TreeMap<>(),
            0,
            Map.of(),
            Set.of());
    var roots = new LayerView(layout, List.of(layer), new LayerIndex(), digests);
    return BuildScopes.createScope(specification.build(), roots);
  }

  List<Observation> observeCommand(String command) throws Exception {
    return waitForObservations(launchCommand(command)).orElseThrow();
  }

  /** Like {@link #describeObservations} for a new command. */
  List<String> describeCommand(String command) throws Exception {
    return describeObservations(observeCommand(command));
  }

  /** Returns a line such as "FILE a.h" for each observation in the root and the host directory. */
  List<String> describeObservations(List<Observation> observations) {
    return observations.stream()
        .filter(observation -> observation.getPath().startsWith(root.getParent() + "/"))
        .map(
            observation ->
                (observation.getKind() == Observation.Kind.ENTRY
                        ? observation.getType()
                        : observation.getKind())
                    + " "
                    + root.relativize(Path.of(observation.getPath())))
        .toList();
  }

  private Set<String> listLinkNames() throws IOException {
    try (Stream<Path> files = Files.walk(lowerLayer)) {
      return files
          .filter(Files::isSymbolicLink)
          .map(link -> link.getFileName().toString())
          .collect(Collectors.toSet());
    }
  }

  private Path createLayer() throws IOException {
    Path layer = fixture.createDirectory();
    layout.createRoots(layer);
    return layer;
  }

  private static void runSetup(Path directory, String script) throws Exception {
    Process process = new ProcessBuilder("sh", "-ec", script).directory(directory.toFile()).start();
    assertThat(process.waitFor()).as(script).isZero();
  }

  @Override
  public void close() throws IOException {
    fixture.close();
  }
}
