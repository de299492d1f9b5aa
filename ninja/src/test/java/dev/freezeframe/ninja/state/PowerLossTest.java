package dev.freezeframe.ninja.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.HashedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power loss can leave a file with its inode and its times, but without its content. */
class PowerLossTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void digestOfAnotherSizeOrBootIsNotTrusted(boolean keepsSize, @TempDir Path directory)
      throws IOException {
    Path file = Files.write(directory.resolve("output"), new byte[keepsSize ? 4 : 0]);
    FileStatus status = FileStatus.readStatus(file);
    FileDigests earlier = FileDigests.forNewRun(BuildState.getDefaultInstance());
    Digest actual = earlier.getDigest(status);
    HashedFile.Builder cached =
        earlier.getHashedFile(file.toString()).toBuilder()
            .setChangeTimeNs(status.changeTimeNanos())
            .setDigest(Digests.computeDigest(ByteString.copyFromUtf8("lost")));
    if (keepsSize) {
      cached.setBootHash(cached.getBootHash() + 1);
    }
    BuildState state = BuildState.newBuilder().putFiles(file.toString(), cached.build()).build();

    assertThat(FileDigests.forNewRun(state).getDigest(status)).isEqualTo(actual);
  }

  @Test
  void emptiedBlobIsWrittenAgain(@TempDir Path directory) throws IOException {
    ByteString content = ByteString.copyFromUtf8("listing");
    Digest digest = Digests.computeDigest(content);
    try (var stateDirectory = new StateDirectory(directory)) {
      stateDirectory.writeBlob(digest, ByteString.EMPTY);

      stateDirectory.writeBlob(digest, content);

      assertThat(stateDirectory.readContent(digest)).isEqualTo(content);
    }
  }
}
