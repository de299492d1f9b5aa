package dev.freezeframe.worker.observation;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.RootDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Moves a directory wholly into the upper layer while the task waits to rename it. An overlay that
 * was mounted without privileges would otherwise fail that call with {@code EXDEV}. Not
 * thread-safe.
 *
 * <p>Each operation takes one name in an open directory of the overlay, so no link that the task
 * creates meanwhile leads the worker to its own files.
 */
final class DirectoryCopyUp {
  private static final int OWNER_ACCESS_BITS = 0700;
  private static final int MAX_DEPTH = 512;

  private final List<String> roots;

  /** The devices of the overlays that lack redirects. */
  private @Nullable Set<Object> devices;

  private boolean hasDamagedDirectory;
  private Optional<String> detachedPath = Optional.empty();

  DirectoryCopyUp(List<String> roots) {
    this.roots = roots;
  }

  /** Returns whether a failure has left the task with a part of a directory. */
  boolean hasDamagedDirectory() {
    return hasDamagedDirectory;
  }

  /** Returns a renamed directory whose old, empty tree a process of the task was left with. */
  Optional<String> findDetachedPath() {
    return detachedPath;
  }

  /** After an exception the call proceeds, and may fail with {@code EXDEV}. */
  void prepareRename(String path, RootDirectory taskRoot, int threadId) throws IOException {
    if (devices == null) {
      devices = findDevices(taskRoot, threadId);
    }
    Path source = Path.of(path);
    if (devices.isEmpty() || source.getParent() == null || source.endsWith("..")) {
      return;
    }
    Optional<Descriptor> opened = taskRoot.openFile(source.getParent().toString());
    if (opened.isPresent()) {
      try (Descriptor parent = opened.get()) {
        String name = source.getFileName().toString();
        if (isOnOverlay(parent)
            && Files.isDirectory(parent.getProcPath().resolve(name), NOFOLLOW_LINKS)) {
          copyUpDirectory(parent, name, path, threadId);
        }
      }
    }
  }

  private Set<Object> findDevices(RootDirectory taskRoot, int threadId) throws IOException {
    Set<Object> found = new HashSet<>();
    Path mounts = Path.of("/proc/" + threadId + "/mountinfo");
    if (!roots.isEmpty()
        && Files.readString(mounts, StandardCharsets.ISO_8859_1).contains("userxattr")) {
      for (String root : roots) {
        try (Descriptor directory = taskRoot.openFile(root).orElseThrow()) {
          found.add(Files.getAttribute(directory.getProcPath(), "unix:dev"));
        }
      }
    }
    return found;
  }

  private void copyUpDirectory(Descriptor parent, String name, String path, int threadId)
      throws IOException {
    Path original = parent.getProcPath().resolve(name);
    String copyName = ".freezeframe-" + UUID.randomUUID();
    Path copy = parent.getProcPath().resolve(copyName);
    try {
      Files.move(original, copy, StandardCopyOption.ATOMIC_MOVE);
      hasDamagedDirectory = true;
    } catch (AtomicMoveNotSupportedException _) {
      hasDamagedDirectory = true;
      linkTree(parent, name, parent, copyName, 0);
      Set<Object> earlierKeys = listDeletedDirectoriesInUse(threadId);
      deleteTree(parent, name, 0);
      if (!earlierKeys.containsAll(listDeletedDirectoriesInUse(threadId))) {
        detachedPath = Optional.of(path);
      }
    }
    Files.move(copy, original, StandardCopyOption.ATOMIC_MOVE);
    hasDamagedDirectory = false;
  }

  /**
   * Returns the file keys of the deleted directories that the sandbox's processes are in or have
   * open.
   */
  private Set<Object> listDeletedDirectoriesInUse(int threadId) throws IOException {
    Set<Object> fileKeys = new HashSet<>();
    for (Path process : LocalFiles.listChildren(Path.of("/proc/" + threadId + "/root/proc"))) {
      if (!process.getFileName().toString().matches("\\d+")) {
        continue;
      }
      List<Path> links = new ArrayList<>(List.of(process.resolve("cwd")));
      try {
        links.addAll(LocalFiles.listChildren(process.resolve("fd")));
      } catch (IOException _) {
        // The process has exited, or forbids inspection.
      }
      links.forEach(link -> findDeletedDirectory(link).ifPresent(fileKeys::add));
    }
    return fileKeys;
  }

  private Optional<Object> findDeletedDirectory(Path link) {
    try {
      if (Files.readSymbolicLink(link).toString().endsWith(" (deleted)")
          && devices != null
          && devices.contains(Files.getAttribute(link, "unix:dev"))) {
        var attributes = Files.readAttributes(link, BasicFileAttributes.class);
        return attributes.isDirectory() ? Optional.of(attributes.fileKey()) : Optional.empty();
      }
    } catch (IOException _) {
      // The descriptor has been closed, or its process has exited or forbids inspection.
    }
    return Optional.empty();
  }

  /** The kernel copies each file up when it gets its second name. */
  private void linkTree(
      Descriptor sourceParent,
      String sourceName,
      Descriptor targetParent,
      String targetName,
      int depth)
      throws IOException {
    Path sourcePath = sourceParent.getProcPath().resolve(sourceName);
    Path targetPath = targetParent.getProcPath().resolve(targetName);
    if (!Files.isDirectory(sourcePath, NOFOLLOW_LINKS)) {
      Files.createLink(targetPath, sourcePath);
      return;
    }
    Files.createDirectory(targetPath);
    try (Descriptor source = openDirectory(sourceParent, sourceName, depth);
        Descriptor target = openDirectory(targetParent, targetName, depth)) {
      var modifiedTime = Files.getLastModifiedTime(source.getProcPath());
      for (Path child : LocalFiles.listChildren(source.getProcPath())) {
        String name = child.getFileName().toString();
        linkTree(source, name, target, name, depth + 1);
      }
      Files.setLastModifiedTime(target.getProcPath(), modifiedTime);
      Files.setAttribute(target.getProcPath(), "unix:mode", readMode(source));
    }
  }

  private void deleteTree(Descriptor parent, String name, int depth) throws IOException {
    Path path = parent.getProcPath().resolve(name);
    if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
      try (Descriptor directory = openDirectory(parent, name, depth)) {
        Files.setAttribute(directory.getProcPath(), "unix:mode", OWNER_ACCESS_BITS);
        for (Path child : LocalFiles.listChildren(directory.getProcPath())) {
          deleteTree(directory, child.getFileName().toString(), depth + 1);
        }
      }
    }
    Files.delete(path);
  }

  private Descriptor openDirectory(Descriptor parent, String name, int depth) throws IOException {
    if (depth > MAX_DEPTH) {
      throw new IOException("directories are nested more than " + MAX_DEPTH + " levels deep");
    }
    Descriptor directory = parent.openChild(name);
    if (!isOnOverlay(directory)) {
      directory.close();
      throw new IOException(name + " is not a directory of the overlay");
    }
    return directory;
  }

  private boolean isOnOverlay(Descriptor directory) throws IOException {
    return devices != null
        && devices.contains(Files.getAttribute(directory.getProcPath(), "unix:dev"));
  }

  private static int readMode(Descriptor directory) throws IOException {
    return (int) Files.getAttribute(directory.getProcPath(), "unix:mode")
        & FileMetadata.PERMISSION_BITS;
  }
}
