package dev.freezeframe.client.storage;

import com.google.protobuf.ByteString;
import dev.freezeframe.api.run.ArtifactInfo;
import dev.freezeframe.api.run.ArtifactList;
import dev.freezeframe.api.storage.DownloadRequest;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The versions of a run's current outputs.
 *
 * @param digestsByPath the {@link #formatVersion} of each path below an output directory
 */
record OutputVersions(Map<String, String> digestsByPath) {
  static final OutputVersions UNKNOWN = new OutputVersions(Map.of());

  static OutputVersions fromArtifacts(ArtifactList list) {
    Map<String, String> digests = new HashMap<>();
    for (ArtifactInfo artifact : list.artifacts()) {
      digests.put(
          (artifact.path().startsWith("/") ? DownloadRequest.ABSOLUTE_PATH_DIRECTORY : "")
              + artifact.path(),
          formatVersion(
              artifact.sha256(),
              artifact.executable(),
              artifact.type() == ArtifactInfo.Type.SYMLINK));
    }
    return new OutputVersions(digests);
  }

  static OutputVersions fromEntries(Collection<FileEntry> outputs) {
    Map<String, String> digests = new HashMap<>();
    for (FileEntry output : outputs) {
      Digest digest =
          output.hasSymlinkTarget()
              ? Digests.computeDigest(ByteString.copyFromUtf8(output.getSymlinkTarget()))
              : output.hasFile() ? output.getFile() : output.getDirectory();
      digests.put(
          output.getPath(),
          formatVersion(Digests.toHex(digest), output.getExecutable(), output.hasSymlinkTarget()));
    }
    return new OutputVersions(digests);
  }

  /** {@code sha256} is that of {@link ArtifactInfo}, which covers only the content. */
  private static String formatVersion(String sha256, boolean isExecutable, boolean isLink) {
    return sha256 + (isLink ? " link" : isExecutable ? " executable" : "");
  }

  /** Returns the version of the innermost output that is or contains {@code path}. */
  Optional<String> findVersion(String path) {
    return OutputDirectory.listPrefixes(path)
        .map(digestsByPath::get)
        .filter(Objects::nonNull)
        .reduce((_, inner) -> inner);
  }
}
