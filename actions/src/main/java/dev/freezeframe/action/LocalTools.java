package dev.freezeframe.action;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.protocol.Toolchain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The programs and libraries of this machine, as a task would find them. Thread-safe. */
public final class LocalTools {
  /** The {@code PATH} of a task that does not set it. */
  public static final String DEFAULT_SEARCH_PATH =
      System.getenv().getOrDefault("PATH", "/usr/local/bin:/usr/bin:/bin");

  /**
   * Followed by an absolute path, it names the entry at that path. A symbolic link and an absent
   * path then have digests too.
   */
  public static final String ENTRY_PREFIX = "path ";

  /** A file that is neither executable nor readable by everyone may be a node's key. */
  private static final int PUBLIC_MODE_BITS = 0104;

  private final List<Path> searchPath;
  private final DigestSource digests;

  public LocalTools(Optional<String> searchPath, DigestSource digests) {
    this.searchPath =
        Stream.of(searchPath.orElse(DEFAULT_SEARCH_PATH).split(":"))
            .map(Path::of)
            .filter(Path::isAbsolute)
            .toList();
    this.digests = digests;
  }

  /** Returns the real path of {@code name}, an absolute path or a name in the search path. */
  public Optional<Path> findFile(String name) {
    Optional<Path> file =
        name.startsWith("/")
            ? Optional.of(Path.of(name)).filter(Files::isRegularFile)
            : searchPath.stream()
                .map(directory -> directory.resolve(name))
                .filter(program -> Files.isExecutable(program) && Files.isRegularFile(program))
                .findFirst();
    try {
      return file.isPresent() ? Optional.of(file.get().toRealPath()) : file;
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Hashes the files of {@code names} in parallel, and leaves out those that it cannot read. */
  public Toolchain describeFiles(Collection<String> names) {
    return Toolchain.newBuilder()
        .putAllDigests(
            names.parallelStream()
                .distinct()
                .flatMap(name -> findDigest(name).map(digest -> Map.entry(name, digest)).stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)))
        .build();
  }

  /** Returns the sorted names in {@code expected} that are missing or different here. */
  public List<String> listDifferences(Toolchain expected) {
    return expected.getDigestsMap().entrySet().stream()
        .filter(tool -> !findDigest(tool.getKey()).equals(Optional.of(tool.getValue())))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private Optional<ByteString> findEntryDigest(Path path) {
    if (Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
      return findDigest(path.toString());
    }
    try {
      String answer =
          Files.isSymbolicLink(path) ? "link " + Files.readSymbolicLink(path) : "no file";
      return Optional.of(Digests.computeDigest(ByteString.copyFromUtf8(answer)).getSha256());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private Optional<ByteString> findDigest(String name) {
    if (name.startsWith(ENTRY_PREFIX + "/")) {
      return findEntryDigest(Path.of(name.substring(ENTRY_PREFIX.length())));
    }
    Optional<Path> file = findFile(name);
    if (file.isEmpty()) {
      return Optional.empty();
    }
    try {
      FileStatus status = FileStatus.readStatus(file.get());
      return (status.mode() & PUBLIC_MODE_BITS) == 0
          ? Optional.empty()
          : Optional.of(digests.getDigest(status).getSha256());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
