package dev.freezeframe.action;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Answers questions about a view, and compares the answers with recorded ones. */
public final class Observations {
  /** The detail of an absent path whose lookup fails with ENOTDIR instead of ENOENT. */
  private static final ByteString NOT_A_DIRECTORY = ByteString.copyFromUtf8("ENOTDIR");

  private Observations() {}

  /** Returns the first of {@code recorded} that {@code view} answers differently. */
  public static Optional<Difference> findDifference(Iterable<Observation> recorded, FileView view)
      throws IOException {
    Set<String> unobservedPaths = new LinkedHashSet<>(view.listRequiredPaths());
    for (Observation observation : recorded) {
      unobservedPaths.remove(observation.getPath());
      if (observation.getKind() != Observation.Kind.WRITE && view.covers(observation.getPath())) {
        Observation actual = observePath(view, observation.getPath(), observation.getKind());
        if (actual.getType() == Observation.Type.UNKNOWN || !actual.equals(observation)) {
          return Optional.of(new Difference(observation, actual));
        }
      }
    }
    if (unobservedPaths.isEmpty()) {
      return Optional.empty();
    }
    Observation unknown =
        Observation.newBuilder().setPath(unobservedPaths.iterator().next()).build();
    return Optional.of(new Difference(unknown, unknown));
  }

  /** Returns the answer of {@code view} to the question {@code kind} about {@code path}. */
  public static Observation observePath(FileView view, String path, Observation.Kind kind)
      throws IOException {
    Observation.Builder answer = Observation.newBuilder().setPath(path).setKind(kind);
    try {
      Optional<FileEntry> entry = view.findEntry(path);
      if (entry.isEmpty()) {
        answer
            .setDetail(isBelowFile(view, path) ? NOT_A_DIRECTORY : ByteString.EMPTY)
            .setType(Observation.Type.ABSENT);
      } else if (entry.get().getPath().equals(path)) {
        answer.setDetail(getDetail(view, entry.get(), kind)).setType(getType(entry.get()));
      }
    } catch (UnknownAnswerException _) {
      // The type stays UNKNOWN, as it does if a link has replaced a parent directory.
    }
    return answer.build();
  }

  private static boolean isBelowFile(FileView view, String path) throws IOException {
    for (int end = path.lastIndexOf('/'); end > 0; end = path.lastIndexOf('/', end - 1)) {
      Optional<FileEntry> ancestor = view.findEntry(path.substring(0, end));
      if (ancestor.isPresent()) {
        return ancestor.get().hasFile();
      }
    }
    return false;
  }

  private static Observation.Type getType(FileEntry entry) {
    return switch (entry.getContentCase()) {
      case FILE -> entry.getExecutable() ? Observation.Type.EXECUTABLE : Observation.Type.FILE;
      case DIRECTORY -> Observation.Type.DIRECTORY;
      case SYMLINK_TARGET -> Observation.Type.SYMLINK;
      case DELETED, CONTENT_NOT_SET -> Observation.Type.UNKNOWN;
    };
  }

  private static ByteString getDetail(FileView view, FileEntry entry, Observation.Kind kind)
      throws IOException {
    if (entry.hasSymlinkTarget()) {
      return entry.getSymlinkTargetBytes();
    }
    if (entry.hasFile()) {
      return kind == Observation.Kind.TIMESTAMP
          ? ByteString.copyFromUtf8(Long.toString(entry.getModifiedTimeNs()))
          : entry.getFile().getSha256();
    }
    return switch (kind) {
      case ENTRY, TIMESTAMP, WRITE -> ByteString.EMPTY;
      case LISTING -> hashListing(view.listEntries(entry.getPath()));
      case TREE -> getTreeHash(entry);
      case UNRECOGNIZED -> throw new UnknownAnswerException("the observation has an unknown kind");
    };
  }

  private static ByteString getTreeHash(FileEntry directory) throws UnknownAnswerException {
    if (directory.getDirectory().getSha256().isEmpty()) {
      throw new UnknownAnswerException("directory " + directory.getPath() + " has no digest");
    }
    return directory.getDirectory().getSha256();
  }

  /** Covers what {@code getdents} returns: each name and its type. */
  private static ByteString hashListing(List<FileEntry> entries) {
    Directory.Builder listing = Directory.newBuilder();
    entries.stream()
        .sorted(Comparator.comparing(FileEntry::getPath))
        .forEach(
            entry ->
                listing
                    .addEntriesBuilder()
                    .setPath(entry.getContentCase().getNumber() + "/" + entry.getPath()));
    return Digests.computeDigest(listing.build().toByteString()).getSha256();
  }
}
