package dev.freezeframe.artifact.store;

import dev.freezeframe.files.Digests;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The files of a blob store. */
record StoreLayout(Path root) {
  private static final String FORMAT_VERSION = "3";

  /** Version 3 only adds fields to directory listings, so version 2 needs no conversion. */
  private static final String PREVIOUS_FORMAT_VERSION = "2";

  /** Creating a file locks its directory, and a rename that waits for it blocks all renames. */
  private static final int TEMPORARY_SHARD_COUNT = 16;

  private static final Pattern BLOB_NAME = Pattern.compile("([0-9a-f]{64})-([0-9]{1,18})");

  /** Creates the directories or checks their version, and deletes temporary files. */
  static StoreLayout open(Path root) throws IOException {
    StoreLayout layout = new StoreLayout(root);
    Path versionFile = root.resolve("VERSION");
    // Unlike strip, trim removes the NUL bytes that a power loss leaves in an unsynced file.
    String version = Files.exists(versionFile) ? Files.readString(versionFile).trim() : "";
    if (version.isEmpty() || version.equals(PREVIOUS_FORMAT_VERSION)) {
      Files.createDirectories(root);
      Files.writeString(versionFile, FORMAT_VERSION + "\n");
    } else if (!version.equals(FORMAT_VERSION)) {
      throw new IOException(
          "blob store %s has format version %s, but this build reads versions %s and %s"
              .formatted(root, version, PREVIOUS_FORMAT_VERSION, FORMAT_VERSION));
    }
    // An existing file may be an unsynced copy from a backup.
    LocalFiles.syncFile(versionFile);
    Files.createDirectories(layout.getBlobDirectory());
    layout.clearTemporaryDirectory();
    // The store and the data directory around it may both be new.
    for (String directory : List.of(".", "..", "../..")) {
      LocalFiles.syncFile(root.resolve(directory));
    }
    return layout;
  }

  /** Keeps the shards, since a full disk has no space for a new directory. */
  private void clearTemporaryDirectory() throws IOException {
    Set<Path> shards = new HashSet<>();
    for (int number = 0; number < TEMPORARY_SHARD_COUNT; number++) {
      shards.add(Files.createDirectories(getTemporaryShard(number)));
    }
    for (Path child : LocalFiles.listChildren(getTemporaryDirectory())) {
      for (Path file : shards.contains(child) ? LocalFiles.listChildren(child) : List.of(child)) {
        LocalFiles.deleteRecursively(file);
      }
    }
  }

  Path getBlobDirectory() {
    return root.resolve("objects");
  }

  Path getTemporaryDirectory() {
    return root.resolve("tmp");
  }

  Path getTemporaryFile(long number) {
    return getTemporaryShard(number).resolve(Long.toString(number));
  }

  private Path getTemporaryShard(long number) {
    return getTemporaryDirectory().resolve(Long.toString(number % TEMPORARY_SHARD_COUNT));
  }

  Path getExtentFile() {
    return getTemporaryDirectory().resolve("small-blobs");
  }

  Path getPinLog() {
    return root.resolve("pins.log");
  }

  Path getBlobFile(Digest digest) {
    return getBlobDirectory().resolve(Digests.toHex(digest) + "-" + digest.getSizeBytes());
  }

  /** Lists the large blobs, and deletes all other files. The pin log restores small blobs. */
  List<Digest> scanBlobs() throws IOException {
    List<Digest> digests = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(getBlobDirectory())) {
      for (Path file : files) {
        Matcher name = BLOB_NAME.matcher(file.getFileName().toString());
        long sizeBytes = Files.size(file);
        if (name.matches()
            && Long.parseLong(name.group(2)) == sizeBytes
            && !BlobStore.isSmall(sizeBytes)) {
          digests.add(Digests.createDigest(HexFormat.of().parseHex(name.group(1)), sizeBytes));
        } else {
          LocalFiles.deleteRecursively(file);
        }
      }
    }
    return digests;
  }
}
