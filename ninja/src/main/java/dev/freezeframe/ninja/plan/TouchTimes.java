package dev.freezeframe.ninja.plan;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Tells whether the time of a source would make {@code ninja} run an edge. Not thread-safe. */
public final class TouchTimes {
  /** The reads of a compile that its depfile lists for certain. No record keeps the depfile. */
  private static final Pattern PROJECT_HEADER =
      Pattern.compile("(?!/usr/).*\\.(h|hh|hpp|hxx|inc|inl|def)");

  private final BuildGraph graph;
  private final BuildHistory history;
  private final Map<String, Optional<Long>> timesByEdge = new HashMap<>();

  public TouchTimes(BuildGraph graph, BuildHistory history) {
    this.graph = graph;
    this.history = history;
  }

  /** Returns the sources of {@code edges}, and of ancestors that pass on every new time to them. */
  public Set<String> listSources(Collection<BuildEdge> edges) {
    return listSources(edges, producer -> !producer.hasRestat());
  }

  /** Returns the time of the newest file that may make {@code ninja} run {@code edge}. */
  public long readNewestSourceTime(BuildEdge edge, List<String> depfileInputs) throws IOException {
    return Math.max(
        readNewestTime(listSources(List.of(edge), _ -> true)),
        readNewestTime(depfileInputs.stream().filter(input -> !graph.isGenerated(input)).toList()));
  }

  private Set<String> listSources(Collection<BuildEdge> edges, Predicate<BuildEdge> isFollowed) {
    Set<String> sources = new LinkedHashSet<>();
    Set<Integer> visitedIndexes = new HashSet<>();
    Deque<BuildEdge> pending = new ArrayDeque<>(edges);
    while (!pending.isEmpty()) {
      for (String input : pending.remove().inputs()) {
        Optional<BuildEdge> producer = graph.findProducer(input);
        if (producer.isEmpty()) {
          sources.add(input);
        } else if (isFollowed.test(producer.get()) && visitedIndexes.add(producer.get().index())) {
          pending.add(producer.get());
          sources.addAll(listHeaders(producer.get()));
        }
      }
    }
    return sources;
  }

  /** Returns whether {@code ninja} would run {@code edge} after the last change of {@code file}. */
  public boolean isTouchedAfter(BuildEdge edge, Path file) throws IOException {
    Optional<Long> touchTimeNanos = findTouchTime(edge);
    // An edit that is copied or moved into place can have any modification time.
    return touchTimeNanos.isPresent()
        && Files.isRegularFile(file, NOFOLLOW_LINKS)
        && (FileStatus.readStatus(file).changeTimeNanos() < touchTimeNanos.get()
            || isReturningPatch(edge, file));
  }

  /** The checkout that brings such an edge back may write {@code file} after the edge's sources. */
  private boolean isReturningPatch(BuildEdge edge, Path file) {
    return history
        .findRecord(edge.getName())
        .filter(EdgeRecord::getWasAbsent)
        .filter(record -> record.getRewrittenSourcesList().contains(file.toString()))
        .isPresent();
  }

  /** Returns the time of the newest source, if that is newer than all outputs. */
  Optional<Long> findTouchTime(BuildEdge edge) throws IOException {
    if (!timesByEdge.containsKey(edge.getName())) {
      long timeNanos = readNewestTime(listSources(List.of(edge)));
      // A time in the future does not tell when the file was touched.
      boolean isTouched =
          timeNanos > readNewestTime(edge.outputs())
              && timeNanos <= FileMetadata.getCurrentTimeNanos();
      timesByEdge.put(edge.getName(), isTouched ? Optional.of(timeNanos) : Optional.empty());
    }
    return timesByEdge.getOrDefault(edge.getName(), Optional.empty());
  }

  private List<String> listHeaders(BuildEdge edge) {
    if (edge.isPhony() || edge.statement().expandPathVariable("depfile").isEmpty()) {
      return List.of();
    }
    return history.findRecord(edge.getName()).filter(EdgeRecord::hasObservations).stream()
        .flatMap(
            record ->
                history.listObservations(record).stream().skip(record.getOutputObservationCount()))
        .filter(read -> read.getType() == Observation.Type.FILE)
        .map(Observation::getPath)
        .filter(path -> PROJECT_HEADER.matcher(path).matches())
        .filter(path -> !Path.of(path).startsWith(graph.getBuildDirectory()))
        .filter(path -> !graph.isGenerated(graph.unifyPath(path)))
        .toList();
  }

  private long readNewestTime(Collection<String> paths) throws IOException {
    long timeNanos = Long.MIN_VALUE;
    for (String path : paths) {
      Path file = graph.getBuildDirectory().resolve(path);
      if (Files.exists(file)) {
        timeNanos = Math.max(timeNanos, Files.getLastModifiedTime(file).to(TimeUnit.NANOSECONDS));
      }
    }
    return timeNanos;
  }
}
