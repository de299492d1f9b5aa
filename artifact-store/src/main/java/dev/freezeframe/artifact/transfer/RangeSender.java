package dev.freezeframe.artifact.transfer;

import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.protocol.ByteRange;
import dev.freezeframe.protocol.Digest;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Serves {@link ByteRange}s of one blob, which may still be arriving, to a {@link StripedDownload}.
 */
final class RangeSender implements Closeable {
  private final FileChannel file;
  private final long sizeBytes;
  private final Optional<IncomingBlob> incoming;

  private RangeSender(FileChannel file, long sizeBytes, Optional<IncomingBlob> incoming) {
    this.file = file;
    this.sizeBytes = sizeBytes;
    this.incoming = incoming;
  }

  static RangeSender open(Path completeFile, Digest digest, Optional<IncomingBlob> incoming)
      throws IOException, InterruptedException {
    Optional<FileChannel> partialFile =
        incoming.isPresent() ? incoming.get().openPartialFile() : Optional.empty();
    return partialFile.isPresent()
        ? new RangeSender(partialFile.get(), digest.getSizeBytes(), incoming)
        : new RangeSender(FileChannel.open(completeFile), digest.getSizeBytes(), Optional.empty());
  }

  /** Ends with an exception when the requester closes the stream. */
  void answerRequests(InputStream requests, ChunkedOutputStream output)
      throws IOException, InterruptedException {
    while (true) {
      ByteRange range = BlobFrames.readMessage(requests, ByteRange.parser());
      long availableBytes =
          incoming.isPresent()
              ? incoming.get().awaitMoreThan(StripeSchedule.getEndOffset(range) - 1)
              : sizeBytes;
      if (range.getLengthBytes() == 0) {
        ByteRange.newBuilder().setLengthBytes(availableBytes).build().writeDelimitedTo(output);
      } else {
        output.copyFrom(
            Channels.newInputStream(file.position(range.getOffsetBytes())), range.getLengthBytes());
      }
      output.flush();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
