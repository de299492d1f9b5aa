package dev.freezeframe.worker.cache;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.DigestSource;
import dev.freezeframe.action.LocalFileView;
import dev.freezeframe.action.LocalTools;
import dev.freezeframe.action.Observations;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.HostComparison;
import dev.freezeframe.protocol.HostComparisonRequest;
import java.io.IOException;
import java.util.List;

/** What this worker's machine contributes to a task: its files, and where programs are found. */
public final class HostFiles {
  static final long SEARCH_PATH_HASH =
      Digests.computeDigest(ByteString.copyFromUtf8(LocalTools.DEFAULT_SEARCH_PATH))
          .getSha256()
          .asReadOnlyByteBuffer()
          .getLong();

  private HostFiles() {}

  /** Reads the present status of every path, and hashes a file only if that has changed. */
  public static HostComparison compareFiles(HostComparisonRequest request, DigestSource digests)
      throws IOException {
    LocalFileView host = new LocalFileView(digests);
    HostComparison.Builder comparison =
        HostComparison.newBuilder().setSearchPathHash(SEARCH_PATH_HASH);
    for (int index = 0; index < request.getObservationsCount(); index++) {
      var difference = Observations.findDifference(List.of(request.getObservations(index)), host);
      if (difference.isPresent()) {
        comparison.putDifferences(index, difference.get().actual());
      }
    }
    return comparison.build();
  }
}
