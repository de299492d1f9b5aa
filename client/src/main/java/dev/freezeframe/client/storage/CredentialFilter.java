package dev.freezeframe.client.storage;

import dev.freezeframe.files.InvalidTreeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/**
 * Keeps credentials out of one upload, which every engineer of the cluster can read. One that a
 * scan finds in a directory is omitted. If the user has named it, a credential of a cluster is
 * refused, and any other secret is uploaded. Thread-safe.
 */
public final class CredentialFilter {
  private final Path baseDirectory;
  private final Predicate<Path> isIncluded;
  private final PublishedFiles publishedFiles = new PublishedFiles();
  private final Set<Path> recognizedPaths = ConcurrentHashMap.newKeySet();
  private final Map<Path, Optional<CredentialKind>> kindsByPath = new ConcurrentHashMap<>();
  private final Map<Path, CredentialKind> omittedPaths = new ConcurrentSkipListMap<>();

  /**
   * @param baseDirectory where the user works. It and its ancestors are not refused as a whole,
   *     since a project can share its directory with a local cluster.
   * @param isIncluded selects the paths that the user has chosen to upload, secret or not
   */
  public CredentialFilter(Path baseDirectory, Predicate<Path> isIncluded) throws IOException {
    this.isIncluded = isIncluded;
    this.baseDirectory = baseDirectory.toRealPath();
  }

  /** Throws if {@code path} is, links to or lies inside a credential of a cluster. */
  public void checkNamedPath(Path path) throws InvalidTreeException {
    Optional<CredentialKind> kind = classifyTarget(path);
    if (kind.isPresent()) {
      throw new InvalidTreeException(
          "cannot upload %s: it is or belongs to %s, and every engineer of the cluster can read an upload"
              .formatted(path, kind.get().getDescription()));
    }
  }

  /** Like {@link #checkNamedPath}, but reads the files in parallel. */
  public void checkNamedPaths(List<Path> paths) throws InvalidTreeException {
    for (Path path :
        paths.parallelStream().filter(path -> classifyTarget(path).isPresent()).toList()) {
      checkNamedPath(path);
    }
  }

  /** Returns whether to upload a file, directory or symbolic link that a scan has found. */
  public boolean acceptEntry(Path path) {
    return recordDecision(
        path, Files.isSymbolicLink(path) ? classifyTarget(path) : classifyEntry(path));
  }

  /** Like {@link #acceptEntry}, for a regular file that the caller has read into {@code buffer}. */
  public boolean acceptContent(Path file, byte[] buffer, int offset, int length) {
    return recordDecision(file, CredentialKind.classifyContent(buffer, offset, length));
  }

  /** Applies the rules for names to a regular file, whose content is checked separately. */
  public boolean acceptFileName(Path file) {
    return recordDecision(file, CredentialKind.classifyFileName(file));
  }

  /**
   * Returns whether {@code file} has resembled a secret, so that the next scan must decide anew.
   */
  public boolean isRecognized(Path file) {
    return recognizedPaths.contains(file);
  }

  /** Returns the omitted paths that the user can choose to upload. */
  public List<Path> listOmittedSecrets() {
    return omittedPaths.entrySet().stream()
        .filter(entry -> !entry.getValue().isClusterCredential())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Like {@link #acceptEntry}, for a path that is known to be a directory. */
  public boolean acceptDirectory(Path directory) {
    return recordDecision(directory, CredentialKind.classifyDirectory(directory));
  }

  /** Returns whether {@code path} is or lies inside a path that has been omitted. */
  public boolean isOmitted(Path path) {
    return omittedPaths.keySet().stream().anyMatch(path::startsWith);
  }

  /** Returns one line for each omitted path. */
  public List<String> describeOmissions() {
    return omittedPaths.entrySet().stream()
        .map(entry -> "Not uploading " + entry.getKey() + ": " + entry.getValue().getDescription())
        .toList();
  }

  private boolean recordDecision(Path path, Optional<CredentialKind> kind) {
    if (kind.isEmpty()) {
      return true;
    }
    recognizedPaths.add(path);
    if (!kind.get().isClusterCredential()
        && (isIncluded.test(path) || publishedFiles.isPublished(path, kind.get()))) {
      return true;
    }
    omittedPaths.put(path, kind.get());
    return false;
  }

  private Optional<CredentialKind> classifyTarget(Path path) {
    Path target;
    try {
      target = path.toRealPath();
    } catch (IOException _) {
      // A dangling link has no content.
      return Optional.empty();
    }
    for (Path ancestor = target;
        ancestor != null && !baseDirectory.startsWith(ancestor);
        ancestor = ancestor.getParent()) {
      Optional<CredentialKind> kind =
          classifyEntry(ancestor).filter(CredentialKind::isClusterCredential);
      if (kind.isPresent()) {
        return kind;
      }
    }
    return Optional.empty();
  }

  private Optional<CredentialKind> classifyEntry(Path path) {
    return kindsByPath.computeIfAbsent(path, CredentialFilter::readKind);
  }

  private static Optional<CredentialKind> readKind(Path path) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      if (attributes.isDirectory()) {
        return CredentialKind.classifyDirectory(path);
      }
      // The files of procfs have size 0, and reading one can block.
      return attributes.isRegularFile() && attributes.size() > 0
          ? CredentialKind.classifyFile(path).or(() -> CredentialKind.classifyFileName(path))
          : Optional.empty();
    } catch (IOException _) {
      // The scan cannot read the file either, and reports that.
      return Optional.empty();
    }
  }
}
