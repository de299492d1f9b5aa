package dev.freezeframe.client.ninja;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.workflow.ninja.BuildEdge;
import dev.freezeframe.workflow.ninja.BuildGraph;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Summarizes everything on which the outputs of an edge depend. Thread-safe.
 *
 * <p>A source is identified by its content. A generated file is identified by its modification time
 * and size, because a stamp file or a thin archive stands for more than its own content.
 */
final class Fingerprints {
  private static final String ABSENT = "absent";

  private final BuildGraph graph;
  private final FileDigests digests;
  private final Map<String, String> fileVersions = new ConcurrentHashMap<>();
  private final Map<String, byte[]> encodedVersions = new ConcurrentHashMap<>();
  private final Map<String, ByteString> phonyFingerprints = new ConcurrentHashMap<>();

  Fingerprints(BuildGraph graph, FileDigests digests) {
    this.graph = graph;
    this.digests = digests;
  }

  boolean isAbsent(String path) {
    return getFileVersion(path).equals(ABSENT);
  }

  /** Must be called for a phony edge before the fingerprint of any of its consumers is computed. */
  void addPhonyEdge(BuildEdge edge) {
    ByteString fingerprint = hashFiles(ByteString.EMPTY, edge.inputs());
    edge.outputs().forEach(output -> phonyFingerprints.put(output, fingerprint));
  }

  ByteString computeFingerprint(BuildEdge edge, ByteString recipeHash) {
    return hashFiles(hashFiles(recipeHash, edge.inputs()), edge.outputs());
  }

  private ByteString hashFiles(ByteString prefix, List<String> paths) {
    MessageDigest hash = Digests.createHash();
    hash.update(prefix.toByteArray());
    for (String path : paths) {
      hash.update(getEncodedVersion(path));
      ByteString phonyFingerprint = phonyFingerprints.get(path);
      if (phonyFingerprint != null) {
        hash.update(phonyFingerprint.toByteArray());
      }
    }
    return ByteString.copyFrom(hash.digest());
  }

  private byte[] getEncodedVersion(String path) {
    // Unlike computeIfAbsent, this takes no lock for the headers that every edge reads.
    byte[] encoded = encodedVersions.get(path);
    if (encoded == null) {
      encoded = (path + '\0' + getFileVersion(path) + '\0').getBytes(UTF_8);
      encodedVersions.put(path, encoded);
    }
    return encoded;
  }

  private String getFileVersion(String path) {
    return fileVersions.computeIfAbsent(path, this::readFileVersion);
  }

  private String readFileVersion(String path) {
    Path file = graph.getBuildDirectory().resolve(path);
    if (!Files.exists(file)) {
      return ABSENT;
    }
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      if (attributes.isRegularFile() && !graph.isGenerated(path)) {
        return Digests.toHex(digests.getDigest(file.toRealPath()));
      }
      // Other edges add files to a generated directory.
      return attributes.isDirectory() && graph.findProducer(path).isPresent()
          ? "directory"
          : attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS) + " " + attributes.size();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
