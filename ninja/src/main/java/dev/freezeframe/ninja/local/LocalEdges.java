package dev.freezeframe.ninja.local;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.files.AtomicFiles;
import dev.freezeframe.files.Digests;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.state.StateDirectory;
import dev.freezeframe.protocol.LocalEdge;
import dev.freezeframe.protocol.LocalEdgeList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The edges of a build directory that are no functions of their inputs. Not thread-safe. */
public final class LocalEdges {
  /** The conventional names, and those of the edges behind them in CMake and Meson. */
  private static final Pattern INSTALLATION_NAME =
      Pattern.compile("(.*/)?(meson-(internal__)?)?(un)?install((/(local|strip))?\\.util)?");

  static final int MAX_REPORTED_EDGE_COUNT = 10;

  private final Path file;
  private LocalEdgeList stored;

  /** Call it before a command writes the state, which then has the present version. */
  public LocalEdges(StateDirectory stateDirectory) throws IOException {
    this.file = stateDirectory.getPath().resolve("local-edges");
    try {
      stored = LocalEdgeList.parseFrom(Files.readAllBytes(file));
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      stored = LocalEdgeList.getDefaultInstance();
    }
    if (stateDirectory.hasForeignState()) {
      stored = stored.toBuilder().setLacksLogEntries(true).build();
      saveEdges(
          Stream.concat(
                  stored.getEdgesList().stream(), listRecordedPatches(stateDirectory).stream())
              .distinct()
              .toList());
    }
  }

  /** Describes {@code edge}, which stays local while its command and {@code path} remain. */
  public static LocalEdge createEdge(BuildEdge edge, String reason, Optional<String> path) {
    return LocalEdge.newBuilder()
        .setName(edge.getName())
        .setReason(reason)
        .setCommandId(computeCommandId(edge))
        .setPath(path.orElse(""))
        .build();
  }

  public static String describeEdges(List<LocalEdge> edges) {
    return edges.stream()
        .limit(MAX_REPORTED_EDGE_COUNT)
        .map(edge -> edge.getName() + " " + edge.getReason())
        .collect(
            Collectors.joining("; ", "", edges.size() > MAX_REPORTED_EDGE_COUNT ? "; ..." : ""));
  }

  /** Returns whether a version that did not write the log of {@code ninja} may have run it. */
  public boolean mayLackLogEntry(BuildEdge edge, NinjaState ninja) {
    return stored.getLacksLogEntries() && !ninja.isLogged(edge);
  }

  public void addEdges(List<LocalEdge> added, List<String> readPaths) throws IOException {
    if (!added.isEmpty()) {
      Set<String> paths = new TreeSet<>(listReadPaths());
      paths.addAll(readPaths);
      stored = stored.toBuilder().clearReadPaths().addAllReadPaths(paths).build();
      saveEdges(Stream.concat(stored.getEdgesList().stream(), added.stream()).distinct().toList());
    }
  }

  /** Returns the files that the edges and their ancestors have read on the cluster. */
  List<String> listReadPaths() {
    return stored.getEdgesCount() == 0 ? List.of() : stored.getReadPathsList();
  }

  /** Returns those in {@code graph}, and forgets those that have to be examined again. */
  List<LocalEdge> listEdges(BuildGraph graph) throws IOException {
    List<LocalEdge> edges = new ArrayList<>(stored.getEdgesList());
    if (edges.removeIf(edge -> isObsolete(edge, graph))) {
      saveEdges(edges);
    }
    edges.removeIf(edge -> !graph.isGenerated(edge.getName()));
    graph.getEdges().stream()
        .filter(LocalEdges::isInstallation)
        .forEach(edge -> edges.add(createEdge(edge, "installs files", Optional.empty())));
    return edges;
  }

  /** A program may have such a name too, and its command then writes it with {@code -o}. */
  private static boolean isInstallation(BuildEdge edge) {
    return !edge.isPhony()
        && edge.getName().contains("install")
        && INSTALLATION_NAME.matcher(edge.getName()).matches()
        && !edge.statement().getCommand().contains("-o " + edge.getName());
  }

  /** An edge that the manifest lacks may return with another option or branch. */
  private static boolean isObsolete(LocalEdge local, BuildGraph graph) {
    return graph.isGenerated(local.getName())
        && ((local.hasCommandId()
                && local.getCommandId()
                    != computeCommandId(graph.findProducer(local.getName()).orElseThrow()))
            || !Files.exists(graph.getBuildDirectory().resolve(local.getPath()), NOFOLLOW_LINKS));
  }

  private static long computeCommandId(BuildEdge edge) {
    return Digests.computeId(ByteString.copyFromUtf8(edge.statement().getCommand()));
  }

  /** The records of earlier releases name the sources that their edges have changed. */
  private static List<LocalEdge> listRecordedPatches(StateDirectory stateDirectory)
      throws IOException {
    LocalEdgeList.Builder list = LocalEdgeList.newBuilder();
    stateDirectory
        .readStoredState()
        .getEdgesMap()
        .forEach(
            (name, record) ->
                Stream.concat(
                        record.getPatchedSourcesList().stream(),
                        record.getRewrittenSourcesList().stream())
                    .findFirst()
                    .ifPresent(
                        path -> list.addEdgesBuilder().setName(name).setReason("changes " + path)));
    return list.getEdgesList();
  }

  private void saveEdges(List<LocalEdge> edges) throws IOException {
    stored = stored.toBuilder().clearEdges().addAllEdges(edges).build();
    AtomicFiles.replaceFile(
        file, temporaryFile -> Files.write(temporaryFile, stored.toByteArray()));
  }
}
