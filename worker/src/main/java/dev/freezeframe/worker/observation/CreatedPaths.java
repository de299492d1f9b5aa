package dev.freezeframe.worker.observation;

import dev.freezeframe.worker.observation.FileAccess.Operation;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The links and directories that a task may have put in place, by normalized path. */
final class CreatedPaths {
  /** Each pass handles one more level of changes that are made through created links. */
  private static final int MAX_PASS_COUNT = 16;

  /**
   * Failed moves count too, so each move can double the links, in every pass. The limit allows
   * nearly 200,000 paths.
   */
  private static final long MAX_SIZE_BYTES = 64 << 20;

  /** The estimated heap size of an entry without the characters of its path. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final NavigableMap<String, Set<String>> linkTargets = new TreeMap<>();
  private final Set<String> directories = new HashSet<>();
  private final Set<String> moveDestinations = new HashSet<>();
  private long sizeBytes;

  private CreatedPaths() {}

  /** Applies the changes among {@code accesses} until they lead to no further path. */
  static CreatedPaths collectPaths(Collection<FileAccess> accesses, InitialFiles files)
      throws IOException {
    var created = new CreatedPaths();
    for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
      // What the resolver memoizes too early is corrected by the next pass.
      var resolver = new AccessResolver(files, created);
      boolean hasGrown = false;
      for (FileAccess access : accesses) {
        hasGrown |= created.applyAccess(access, resolver, files);
      }
      if (!hasGrown) {
        return created;
      }
    }
    throw new UnobservableException("it moves symbolic links in a cycle");
  }

  Set<String> getLinkTargets(String path) {
    return linkTargets.getOrDefault(path, Set.of());
  }

  boolean mayBeDirectory(String path) {
    for (String ancestor = path;
        ancestor.length() > 1;
        ancestor = AccessResolver.getParent(ancestor)) {
      if (moveDestinations.contains(ancestor)) {
        return true;
      }
    }
    return directories.contains(path);
  }

  /** Returns whether anything was added. */
  private boolean applyAccess(FileAccess access, AccessResolver resolver, InitialFiles files)
      throws IOException {
    Operation operation = access.operation();
    if (operation != Operation.CREATE_DIRECTORY
        && operation != Operation.CREATE_LINK
        && operation != Operation.MOVE) {
      return false;
    }
    boolean hasGrown = false;
    for (String path : resolver.resolvePath(access.path(), /* followsLink= */ false).getPaths()) {
      if (operation == Operation.CREATE_DIRECTORY) {
        hasGrown |= addEntry(directories, path, path);
      } else if (operation == Operation.CREATE_LINK) {
        hasGrown |= addLink(path, List.of(access.operand()));
      } else {
        hasGrown |= addEntry(moveDestinations, path, path);
        for (String source :
            resolver.resolvePath(access.operand(), /* followsLink= */ false).getPaths()) {
          hasGrown |= copyLinks(source, path, files);
        }
      }
    }
    return hasGrown;
  }

  /** A relative link that is moved can lead to a file that no other access names. */
  private boolean copyLinks(String source, String destination, InitialFiles files)
      throws IOException {
    // The character '0' follows the separator.
    Map<String, Set<String>> links = new HashMap<>(linkTargets.subMap(source + "/", source + "0"));
    boolean hasGrown = addLink(destination, getLinkTargets(source));
    for (Map.Entry<String, Set<String>> link : links.entrySet()) {
      hasGrown |= addLink(destination + link.getKey().substring(source.length()), link.getValue());
    }
    // The move of a host file that was not the task's own makes its observation UNKNOWN.
    for (String path : files.isHostPath(source) ? List.<String>of() : files.listWholeTree(source)) {
      hasGrown |=
          addLink(
              destination + path.substring(source.length()),
              files.findLinkTarget(path).stream().toList());
    }
    return hasGrown;
  }

  private boolean addLink(String path, Collection<String> targets) throws UnobservableException {
    boolean hasGrown = false;
    for (String target : targets) {
      hasGrown |= addEntry(linkTargets.computeIfAbsent(path, _ -> new HashSet<>()), target, path);
    }
    return hasGrown;
  }

  /** Adds {@code value}, which describes {@code path}, and returns whether it is new. */
  private boolean addEntry(Set<String> values, String value, String path)
      throws UnobservableException {
    if (!values.add(value)) {
      return false;
    }
    sizeBytes += ENTRY_OVERHEAD_BYTES + path.length();
    if (sizeBytes > MAX_SIZE_BYTES) {
      throw new UnobservableException(
          "the links and directories that it may have created take over %d bytes"
              .formatted(MAX_SIZE_BYTES));
    }
    return true;
  }
}
