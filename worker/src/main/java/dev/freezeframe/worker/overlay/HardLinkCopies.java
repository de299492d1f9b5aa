package dev.freezeframe.worker.overlay;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

import dev.freezeframe.files.FileStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Copies of lower files that an upper layer gets before its task starts.
 *
 * <p>An overlay copies only one name of a file that is about to change, which would separate it
 * from its other hard links.
 */
final class HardLinkCopies {
  /** For files that the task does not declare, so that a tree full of links slows no task down. */
  private static final int MAX_UNDECLARED_NAME_COUNT = 64;

  private static final long MAX_UNDECLARED_BYTES = 1 << 20;

  /** The lower file, and the initial status of each name of its copy. */
  private record Copy(Path original, List<FileStatus> names) {}

  private final Path upperLayer;
  private final MergedDirectory lowerRoot;
  private final Set<Path> copiedNames = new LinkedHashSet<>();

  private final List<Copy> copies = new ArrayList<>();

  HardLinkCopies(Path upperLayer, MergedDirectory lowerRoot) {
    this.upperLayer = upperLayer;
    this.lowerRoot = lowerRoot;
  }

  /** Copies the files of {@code layer} that have several names. Paths are relative to a layer. */
  void copyLinkedFiles(Layer layer, List<Path> declaredPaths) throws IOException {
    Path directory = layer.directories().getFirst();
    for (Path path : declaredPaths) {
      copyVisibleNames(directory, layer.hardLinks().getOrDefault(path, List.of()));
    }
    int nameCount = 0;
    long sizeBytes = 0;
    for (List<Path> names :
        layer.hardLinks().values().stream().limit(MAX_UNDECLARED_NAME_COUNT).distinct().toList()) {
      long fileBytes = Files.size(directory.resolve(names.getFirst()));
      if (nameCount + names.size() <= MAX_UNDECLARED_NAME_COUNT
          && sizeBytes + fileBytes <= MAX_UNDECLARED_BYTES) {
        copyVisibleNames(directory, names);
        nameCount += names.size();
        sizeBytes += fileBytes;
      }
    }
  }

  /** Copies every file of {@code layer} that has several names. */
  void copyAllLinkedFiles(Layer layer) throws IOException {
    for (Map.Entry<Path, List<Path>> link : layer.hardLinks().entrySet()) {
      if (link.getKey().equals(link.getValue().getFirst())) {
        copyVisibleNames(layer.directories().getFirst(), link.getValue());
      }
    }
  }

  /** Returns whether the task has found {@code name} as one of several in {@code layer} itself. */
  boolean isUncopiedLink(Layer layer, Path name) throws IOException {
    if (copiedNames.contains(name)) {
      return false;
    }
    List<Path> visibleNames =
        listVisibleNames(
            layer.directories().getFirst(), layer.hardLinks().getOrDefault(name, List.of()));
    return visibleNames.size() > 1 && visibleNames.contains(name);
  }

  Set<Path> getCopiedNames() {
    return copiedNames;
  }

  /**
   * Returns the remaining names in the upper layer of each copy that the task has neither changed
   * nor given a new name.
   */
  Set<Path> listUnchangedFiles() throws IOException {
    Set<Path> unchanged = new HashSet<>();
    for (Copy copy : copies) {
      List<FileStatus> names = listRemainingNames(copy);
      if (!names.isEmpty() && isUnchanged(copy, names)) {
        names.forEach(name -> unchanged.add(name.path()));
      }
    }
    return unchanged;
  }

  /**
   * Returns the remaining names of the other copies, relative to a layer. They are outputs that
   * derive from the lower file, although the task may have used only one of them.
   */
  List<Path> listChangedNames() throws IOException {
    List<Path> changed = new ArrayList<>();
    for (Copy copy : copies) {
      List<FileStatus> names = listRemainingNames(copy);
      if (!names.isEmpty() && !isUnchanged(copy, names)) {
        names.forEach(name -> changed.add(upperLayer.relativize(name.path())));
      }
    }
    return changed;
  }

  private static List<FileStatus> listRemainingNames(Copy copy) throws IOException {
    List<FileStatus> names = new ArrayList<>();
    for (FileStatus initial : copy.names()) {
      if (Files.isRegularFile(initial.path(), NOFOLLOW_LINKS)) {
        FileStatus current = FileStatus.readStatus(initial.path());
        if (current.inode() == initial.inode()) {
          names.add(current);
        }
      }
    }
    return names;
  }

  /** The removal of a name changes the ctime too, so the content then has to be compared. */
  private static boolean isUnchanged(Copy copy, List<FileStatus> names) throws IOException {
    FileStatus initial = copy.names().getFirst();
    FileStatus current = names.getFirst();
    if (!hasLinkCount(current.path(), names.size())) {
      return false;
    }
    return names.size() == copy.names().size()
        ? names.equals(copy.names())
        : current.mode() == initial.mode()
            && current.modifiedTimeNanos() == initial.modifiedTimeNanos()
            && Files.mismatch(current.path(), copy.original()) < 0;
  }

  /** A link that the task adds in its first milliseconds need not change the ctime. */
  private static boolean hasLinkCount(Path file, int count) throws IOException {
    return Files.getAttribute(file, "unix:nlink").equals(count);
  }

  private void copyVisibleNames(Path layer, List<Path> names) throws IOException {
    List<Path> visibleNames = listVisibleNames(layer, names);
    if (!visibleNames.isEmpty()) {
      copyFile(layer.resolve(visibleNames.getFirst()), visibleNames);
    }
  }

  /** Leaves out the names that a higher layer has replaced or deleted. */
  private List<Path> listVisibleNames(Path layer, List<Path> names) throws IOException {
    List<Path> visibleNames = new ArrayList<>();
    for (Path name : names) {
      if (lowerRoot.findDescendant(name).equals(Optional.of(layer.resolve(name)))) {
        visibleNames.add(name);
      }
    }
    return visibleNames;
  }

  private void copyFile(Path file, List<Path> names) throws IOException {
    if (!copiedNames.addAll(names)) {
      return;
    }
    List<Path> files = names.stream().map(upperLayer::resolve).toList();
    for (Path name : files) {
      Files.createDirectories(name.getParent());
    }
    Path copy = Files.copy(file, files.getFirst(), COPY_ATTRIBUTES);
    for (Path name : files.subList(1, files.size())) {
      Files.createLink(name, copy);
    }
    List<FileStatus> statuses = new ArrayList<>();
    for (Path name : files) {
      statuses.add(FileStatus.readStatus(name));
    }
    copies.add(new Copy(file, statuses));
  }
}
