package dev.freezeframe.ninja.local;

import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.Depfiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code ninja} knows about a build directory. An instance reads each log and each time once,
 * so it describes one moment. Not thread-safe.
 */
public final class NinjaState {
  /** Linux advances the clock of modification times at least this often. */
  private static final Duration FILE_CLOCK_TICK = Duration.ofMillis(10);

  /** A file that is written this long after the first output may already be an edit. */
  private static final Duration MAX_EPILOGUE_DURATION = Duration.ofSeconds(2);

  /** A successful remote execution. {@code edge} includes the paths of its dyndep file. */
  public record Execution(BuildEdge edge, List<String> depfileInputs) {}

  private final BuildGraph graph;
  private final NinjaLog log;
  private final Map<String, Optional<Long>> timesByPath = new HashMap<>();
  private @Nullable NinjaDeps deps;

  public NinjaState(BuildGraph graph) throws IOException {
    this(graph, new NinjaLog(graph.getLogFile()));
  }

  private NinjaState(BuildGraph graph, NinjaLog log) {
    this.graph = graph;
    this.log = log;
  }

  /** Returns the present state. This instance must not be used afterwards. */
  public NinjaState reloadState() throws IOException {
    return log.isCurrent() ? new NinjaState(graph, log) : new NinjaState(graph);
  }

  /** Returns whether {@code ninja} itself has run some edge last. */
  public boolean hasLocalExecutions() {
    return log.hasLocalExecutions();
  }

  /** Returns the absolute, normalized paths of {@code .ninja_log} and {@code .ninja_deps}. */
  public static List<Path> listLogFiles(BuildGraph graph) {
    Path logFile = graph.getLogFile().normalize();
    return List.of(logFile, logFile.resolveSibling(".ninja_deps"));
  }

  public boolean canRecordExecutions() {
    return log.isSupported();
  }

  /** Returns whether the log has any command for {@code edge}. */
  public boolean isLogged(BuildEdge edge) {
    return findEntry(edge.getName()).filter(entry -> entry.commandHash() != 0).isPresent();
  }

  /** Returns whether {@code ninja} runs {@code edge} because the log lacks its present command. */
  public boolean lacksCommand(BuildEdge edge) {
    return !edge.isGenerator()
        && listLoggedOutputs(edge).stream()
            .map(log::findEntry)
            .anyMatch(
                entry -> entry.isEmpty() || entry.get().commandHash() != log.hashCommand(edge));
  }

  /** Returns the logged time of {@code edge}, if {@code ninja} itself has run it last. */
  public Optional<Long> findLocalExecutionTime(BuildEdge edge) {
    return findEntry(edge.getName())
        .filter(NinjaLog.Entry::isLocalExecution)
        .map(NinjaLog.Entry::modifiedTimeNanos);
  }

  /**
   * Returns whether {@code ninja} has run {@code edge} last, and was running it at that time.
   * {@code ninja -t restat} moves the logged time to that of an edited output, so the end does not
   * suffice.
   */
  public boolean wasRunningAt(BuildEdge edge, long timeNanos) throws IOException {
    if (!hasEndedAfter(edge, timeNanos)) {
      return false;
    }
    NinjaLog.Entry entry = findEntry(edge.getName()).orElseThrow();
    return timeNanos + FILE_CLOCK_TICK.toNanos()
        >= entry.modifiedTimeNanos() - entry.getDurationNanos();
  }

  /** Returns whether {@code ninja} has run {@code edge} last, and had not ended it by that time. */
  boolean hasEndedAfter(BuildEdge edge, long timeNanos) throws IOException {
    Optional<NinjaLog.Entry> entry =
        findEntry(edge.getName()).filter(NinjaLog.Entry::isLocalExecution);
    if (entry.isEmpty() || timeNanos > findTimeNanos(graph.getLogFile().toString()).orElse(0L)) {
      return false;
    }
    // Depending on the version, the logged time is that of the start or of the output.
    long endTimeNanos =
        Math.min(
            entry.get().modifiedTimeNanos() + entry.get().getDurationNanos(),
            findTimeNanos(edge.getName()).orElse(0L) + MAX_EPILOGUE_DURATION.toNanos());
    return timeNanos <= endTimeNanos + FILE_CLOCK_TICK.toNanos();
  }

  /** Returns whether an output of {@code edge} is not the one that {@code ninja} has written. */
  public boolean hasLaterOutput(BuildEdge edge) throws IOException {
    for (String output : edge.outputs()) {
      if (!hasEndedAfter(edge, findTimeNanos(output).orElse(Long.MAX_VALUE))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code ninja} skips {@code edge}, provided that it runs no ancestor. */
  public boolean isUpToDate(BuildEdge edge) throws IOException {
    if (lacksCommand(edge)) {
      return false;
    }
    Optional<Set<String>> inputs = findInputs(edge);
    if (inputs.isEmpty()) {
      return false;
    }
    long inputTimeNanos = Long.MIN_VALUE;
    for (String input : inputs.get()) {
      inputTimeNanos = Math.max(inputTimeNanos, findTimeNanos(input).orElse(Long.MAX_VALUE));
    }
    for (String output : edge.outputs()) {
      Optional<Long> timeNanos = findTimeNanos(output);
      Optional<Long> loggedNanos = findEntry(output).map(NinjaLog.Entry::modifiedTimeNanos);
      if (timeNanos.isEmpty()
          || loggedNanos.orElse(Long.MAX_VALUE) < inputTimeNanos
          || (timeNanos.get() < inputTimeNanos && !(edge.hasRestat() && loggedNanos.isPresent()))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the files whose times {@code ninja} compares, unless its depfile is unknown. */
  public Optional<Set<String>> findInputs(BuildEdge edge) throws IOException {
    return findDepfileInputs(edge).map(discovered -> resolveAliases(edge, discovered));
  }

  /** Converts a log that was created before {@code ninja} was installed, which would ignore it. */
  void convertLog() throws IOException {
    if (!log.needsConversion()) {
      return;
    }
    List<BuildEdge> edges =
        graph.getEdges().stream().filter(edge -> !edge.isPhony() && !lacksCommand(edge)).toList();
    log.useInstalledVersion();
    for (BuildEdge edge : edges) {
      long commandHash = log.hashCommand(edge);
      for (String output : listLoggedOutputs(edge)) {
        log.findEntry(output)
            .filter(entry -> !entry.equals(NinjaLog.Entry.INVALID))
            .map(entry -> NinjaLog.Entry.forRemoteExecution(entry.modifiedTimeNanos(), commandHash))
            .ifPresent(entry -> log.putEntry(output, entry));
      }
    }
    log.saveChanges();
  }

  /** Makes {@code ninja} run {@code edges}, whose files are about to change. */
  public void invalidateEdges(Collection<BuildEdge> edges) throws IOException {
    for (BuildEdge edge : edges) {
      listLoggedOutputs(edge).stream()
          .filter(output -> log.findEntry(output).isPresent())
          .forEach(output -> log.putEntry(output, NinjaLog.Entry.INVALID));
    }
    log.saveChanges();
  }

  /**
   * Logs {@code executions} as if {@code ninja} had run them. Their outputs must be in place.
   *
   * @param submissionTimeNanos they have seen no source with a later time
   */
  public void recordExecutions(List<Execution> executions, long submissionTimeNanos)
      throws IOException {
    if (executions.isEmpty() || !log.isSupported()) {
      return;
    }
    Map<String, NinjaDeps.Entry> dependencies = new LinkedHashMap<>();
    for (Execution execution : executions) {
      BuildEdge edge = execution.edge();
      long commandHash = log.hashCommand(edge);
      long minTimeNanos = edge.hasRestat() ? findSeenInputTime(execution, submissionTimeNanos) : 0;
      for (String output : listLoggedOutputs(edge)) {
        long timeNanos = findTimeNanos(output).orElse(0L);
        log.putEntry(
            output,
            NinjaLog.Entry.forRemoteExecution(Math.max(timeNanos, minTimeNanos), commandHash));
        if (usesDepsLog(edge)) {
          List<String> inputs = execution.depfileInputs().stream().map(graph::spellPath).toList();
          dependencies.put(output, new NinjaDeps.Entry(timeNanos, inputs));
        }
      }
    }
    Path depsFile = listLogFiles(graph).getLast();
    if (!dependencies.isEmpty() || !Files.exists(depsFile)) {
      new NinjaDeps(depsFile).appendEntries(dependencies);
    }
    log.saveChanges();
  }

  /** An edge with {@code restat} may leave its outputs older than its inputs. */
  private long findSeenInputTime(Execution execution, long submissionTimeNanos) throws IOException {
    long newestNanos = 0;
    for (String input : resolveAliases(execution.edge(), execution.depfileInputs())) {
      long timeNanos = findTimeNanos(input).orElse(0L);
      if (timeNanos <= submissionTimeNanos || graph.findProducer(input).isPresent()) {
        newestNanos = Math.max(newestNanos, timeNanos);
      }
    }
    return newestNanos;
  }

  private Set<String> resolveAliases(BuildEdge edge, List<String> discoveredInputs) {
    Set<String> visited = new LinkedHashSet<>();
    Set<String> files = new LinkedHashSet<>();
    Deque<String> pending = new ArrayDeque<>(edge.inputs());
    pending.addAll(discoveredInputs);
    while (!pending.isEmpty()) {
      String input = pending.remove();
      Optional<BuildEdge> alias =
          graph
              .findProducer(input)
              .filter(producer -> producer.isPhony() && !producer.listPrerequisites().isEmpty());
      if (alias.isEmpty()) {
        files.add(input);
      } else if (visited.add(input)) {
        pending.addAll(alias.get().inputs());
      }
    }
    return files;
  }

  private Optional<List<String>> findDepfileInputs(BuildEdge edge) throws IOException {
    if (!edge.hasDepfile()) {
      return Optional.of(List.of());
    }
    if (!usesDepsLog(edge)) {
      String depfile = edge.statement().expandPathVariable("depfile");
      return Depfiles.readInputs(graph.getBuildDirectory().resolve(depfile), edge, graph);
    }
    if (deps == null) {
      deps = new NinjaDeps(listLogFiles(graph).getLast());
    }
    long outputTimeNanos = findTimeNanos(edge.getName()).orElse(Long.MAX_VALUE);
    return deps.findEntry(graph.spellPath(edge.getName()))
        .filter(entry -> entry.modifiedTimeNanos() >= outputTimeNanos)
        .map(entry -> entry.inputs().stream().map(graph::unifyPath).toList());
  }

  private static boolean usesDepsLog(BuildEdge edge) {
    return !edge.statement().expandVariable("deps").isEmpty();
  }

  /** Returns every spelling of the outputs, followed by those that only a dyndep file declares. */
  private List<String> listLoggedOutputs(BuildEdge edge) {
    return Stream.concat(
            edge.statement().getPaths().listOutputs().stream(),
            edge.outputs().stream().filter(output -> graph.findProducer(output).isEmpty()))
        .toList();
  }

  private Optional<NinjaLog.Entry> findEntry(String output) {
    return log.findEntry(graph.spellPath(output));
  }

  private Optional<Long> findTimeNanos(String path) throws IOException {
    if (!timesByPath.containsKey(path)) {
      Path file = graph.getBuildDirectory().resolve(path);
      timesByPath.put(
          path,
          Files.exists(file)
              ? Optional.of(Files.getLastModifiedTime(file).to(TimeUnit.NANOSECONDS))
              : Optional.empty());
    }
    return timesByPath.getOrDefault(path, Optional.empty());
  }
}
