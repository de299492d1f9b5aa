package dev.freezeframe.client.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.BulkDownloadRequest;
import dev.freezeframe.protocol.DownloadFrame;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DownloadReaderTest {
  @TempDir Path directory;

  @Test
  void deferredFileIsMissingAfterAFailedPartEvenIfTheLeaderHasSentItToo() throws IOException {
    ByteString content = ByteString.copyFromUtf8("content");
    FileEntry file =
        FileEntry.newBuilder().setPath("app").setFile(Digests.computeDigest(content)).build();
    ByteString.Output stream = ByteString.newOutput();
    for (DownloadFrame.Builder frame :
        List.of(
            DownloadFrame.newBuilder().setEntry(file),
            DownloadFrame.newBuilder().setData(content),
            DownloadFrame.newBuilder().setFileValid(true),
            DownloadFrame.newBuilder()
                .setDeferred(BulkDownloadRequest.newBuilder().addFiles(file)))) {
      frame.build().writeDelimitedTo(stream);
    }
    DownloadReader reader = new DownloadReader(stream.toByteString().newInput());
    BulkDownloadRequest deferred =
        reader.readEntries(new TreeWriter(directory)::writeEntry).getDeferred();

    assertThat(
            reader.tryWriteDeferredFiles(
                deferred, (_, _) -> Optional.empty(), () -> new TreeWriter(directory)))
        .isFalse();
  }
}
