package dev.freezeframe.worker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.DigestCache;
import dev.freezeframe.action.LocalTools;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.HostComparisonRequest;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class HostFilesTest {
  /** The sandbox of the first three releases could lose its overlay unnoticed. */
  @Test
  void confirmsNoResultOfAnEarlierSandbox() throws IOException {
    long releasedHash =
        Digests.computeDigest(ByteString.copyFromUtf8(LocalTools.DEFAULT_SEARCH_PATH))
            .getSha256()
            .asReadOnlyByteBuffer()
            .getLong();

    assertThat(
            HostFiles.compareFiles(HostComparisonRequest.getDefaultInstance(), new DigestCache())
                .getSearchPathHash())
        .isNotEqualTo(releasedHash);
  }
}
