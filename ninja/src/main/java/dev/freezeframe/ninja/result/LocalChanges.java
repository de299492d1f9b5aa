package dev.freezeframe.ninja.result;

import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The last change of each path. A deletion covers no other path. Not thread-safe. */
final class LocalChanges {
  private final NavigableMap<String, LocalChange> changesByPath = new TreeMap<>();

  /** Also supersedes the earlier changes that cannot exist together with {@code change}. */
  void addChange(LocalChange change) {
    String path = change.entry().getPath();
    if (change.isFileOrLink()) {
      getDescendants(path)
          .replaceAll((below, _) -> LocalChange.fromEntry(LocalChange.createDeletion(below)));
    }
    if (!change.isDeletion()) {
      for (LocalChange ancestor : listAncestors(path).filter(LocalChange::isFileOrLink).toList()) {
        addChange(
            LocalChange.fromEntry(
                FileEntry.newBuilder()
                    .setPath(ancestor.entry().getPath())
                    .setDirectory(Digest.getDefaultInstance())
                    .build()));
      }
    }
    changesByPath.put(path, change);
  }

  Optional<LocalChange> findChange(String path) {
    return Optional.ofNullable(changesByPath.get(path));
  }

  /** Returns the changes, each after those of its ancestors. */
  Collection<LocalChange> listChanges() {
    return changesByPath.values();
  }

  /** Returns the deletions, each before those of its ancestors. */
  List<LocalChange> listDeletions() {
    return changesByPath.values().stream().filter(LocalChange::isDeletion).toList().reversed();
  }

  List<LocalChange> listWrites() {
    return changesByPath.values().stream().filter(change -> !change.isDeletion()).toList();
  }

  boolean hasFileOrLinkAbove(String path) {
    return listAncestors(path).anyMatch(LocalChange::isFileOrLink);
  }

  boolean hasWriteBelow(String path) {
    return getDescendants(path).values().stream().anyMatch(change -> !change.isDeletion());
  }

  boolean hasOtherWriterBelow(LocalChange directory) {
    return getDescendants(directory.entry().getPath()).values().stream()
        .anyMatch(change -> change.task() != directory.task());
  }

  private Stream<LocalChange> listAncestors(String path) {
    return Stream.iterate(
            path.lastIndexOf('/'), end -> end > 0, end -> path.lastIndexOf('/', end - 1))
        .flatMap(end -> findChange(path.substring(0, end)).stream());
  }

  private NavigableMap<String, LocalChange> getDescendants(String path) {
    // '0' follows '/', so this range is everything below the path.
    return changesByPath.subMap(path + "/", true, path + "0", false);
  }
}
