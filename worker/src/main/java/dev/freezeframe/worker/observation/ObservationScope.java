package dev.freezeframe.worker.observation;

import dev.freezeframe.action.FileView;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the worker has given to a task. All paths are absolute, as the task sees them.
 *
 * @param roots the files that the task started with. Every path that it does not cover is the
 *     host's.
 * @param preparedDirectories the directories that the worker creates if they are missing
 * @param isOmitted selects the paths that yield no observation
 * @param declaredInputs count as read, with everything below them
 * @param observesTimestamps whether the modification times of the files that it reads count
 */
public record ObservationScope(
    FileView roots,
    Set<String> preparedDirectories,
    Predicate<String> isOmitted,
    List<String> declaredInputs,
    boolean observesTimestamps) {
  static Set<String> addAncestors(Stream<Path> directories) {
    return directories
        .flatMap(directory -> Stream.iterate(directory, Objects::nonNull, Path::getParent))
        .map(Path::toString)
        .collect(Collectors.toSet());
  }
}
