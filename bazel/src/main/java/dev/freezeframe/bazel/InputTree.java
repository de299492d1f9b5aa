package dev.freezeframe.bazel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.bazel.wire.Reapi;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** An action's input root, translated into the cluster's format. Files keep their digests. */
final class InputTree {
  private static final int MAX_DEPTH = 256;
  private static final long MAX_ENTRY_COUNT = 1_000_000;
  private static final int MAX_NAME_BYTES = 255;

  /** {@code entryCount} and {@code depth} cover the whole subtree, with all of its repetitions. */
  private record Listing(Digest digest, List<FileEntry> entries, long entryCount, int depth) {}

  private final BlobReader reader;
  private final Map<Digest, Listing> listingsByWireDigest = new HashMap<>();
  private final Map<Digest, ByteString> listingContents = new HashMap<>();
  private final Set<Digest> blobs = new LinkedHashSet<>();
  private final List<FileEntry> rootEntries;

  /** Throws {@link MissingBlobsException} for a directory, and does not look for the files. */
  InputTree(Digest root, BlobReader reader) throws IOException {
    this.reader = reader;
    this.rootEntries = translateDirectory(root, 0).entries();
  }

  List<FileEntry> getRootEntries() {
    return rootEntries;
  }

  /** Returns the files and the listings below the root. */
  Set<Digest> listBlobs() {
    return blobs;
  }

  boolean hasListing(Digest digest) {
    return listingContents.containsKey(digest);
  }

  ByteString getListing(Digest digest) {
    return requireNonNull(listingContents.get(digest));
  }

  private Listing translateDirectory(Digest wireDigest, int parentCount) throws IOException {
    Listing listing = listingsByWireDigest.get(wireDigest);
    if (parentCount + (listing == null ? 0 : listing.depth()) > MAX_DEPTH) {
      throw Statuses.createInvalidArgument(
          "the input directories are nested more than " + MAX_DEPTH + " levels deep");
    }
    if (listing == null) {
      listing =
          createListing(
              reader.readMessage(wireDigest, Reapi.Directory.parser(), "Directory"), parentCount);
      listingsByWireDigest.put(wireDigest, listing);
    }
    return listing;
  }

  private Listing createListing(Reapi.Directory directory, int parentCount) throws IOException {
    Map<String, FileEntry> entries = new TreeMap<>();
    long entryCount = 0;
    int depth = 0;
    for (Reapi.FileNode file : directory.getFilesList()) {
      Digest digest = WireDigests.parseDigest(file.getDigest());
      blobs.add(digest);
      addEntry(
          entries,
          file.getName(),
          FileEntry.newBuilder().setFile(digest).setExecutable(file.getIsExecutable()));
    }
    for (Reapi.SymlinkNode link : directory.getSymlinksList()) {
      if (link.getTarget().isEmpty() || link.getTarget().indexOf('\0') >= 0) {
        throw Statuses.createInvalidArgument(
            "the target of the symbolic link \"" + link.getName() + "\" is empty or has a NUL");
      }
      addEntry(entries, link.getName(), FileEntry.newBuilder().setSymlinkTarget(link.getTarget()));
    }
    for (Reapi.DirectoryNode node : directory.getDirectoriesList()) {
      Listing child =
          translateDirectory(WireDigests.parseDigest(node.getDigest()), parentCount + 1);
      blobs.add(child.digest());
      entryCount += child.entryCount();
      depth = Math.max(depth, child.depth() + 1);
      addEntry(entries, node.getName(), FileEntry.newBuilder().setDirectory(child.digest()));
      checkEntryCount(entryCount + entries.size());
    }
    checkEntryCount(entryCount + entries.size());
    ByteString content =
        Directory.newBuilder().addAllEntries(entries.values()).build().toByteString();
    Digest digest = Digests.computeDigest(content);
    listingContents.put(digest, content);
    return new Listing(digest, List.copyOf(entries.values()), entryCount + entries.size(), depth);
  }

  private static void checkEntryCount(long entryCount) {
    if (entryCount > MAX_ENTRY_COUNT) {
      throw Statuses.createInvalidArgument(
          "the input root has more than " + MAX_ENTRY_COUNT + " files and directories");
    }
  }

  private static void addEntry(
      Map<String, FileEntry> entries, String name, FileEntry.Builder entry) {
    if (name.isEmpty()
        || name.equals(".")
        || name.equals("..")
        || name.indexOf('/') >= 0
        || name.indexOf('\0') >= 0
        || name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
      throw Statuses.createInvalidArgument("\"" + name + "\" is not a valid name of an input");
    }
    if (entries.put(name, entry.setPath(name).build()) != null) {
      throw Statuses.createInvalidArgument("an input directory lists \"" + name + "\" twice");
    }
  }
}
