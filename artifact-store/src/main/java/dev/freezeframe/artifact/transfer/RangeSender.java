package dev.freezeframe.artifact.transfer;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.Chunks;
import dev.freezeframe.protocol.ByteRange;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.transport.rpc.RpcStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Optional;

/**
 * Serves {@link ByteRange}s of one blob, which may still be arriving, to a {@link StripedDownload}.
 */
final class RangeSender implements Closeable {
  private final FileChannel source;
  private final IncomingBlob progress;

  private RangeSender(FileChannel source, IncomingBlob progress) {
    this.source = source;
    this.progress = progress;
  }

  static RangeSender openBlob(BlobStore store, Digest digest, Optional<IncomingBlob> incoming)
      throws IOException, InterruptedException {
    Optional<FileChannel> partialFile =
        incoming.isPresent() ? incoming.get().openPartialFile() : Optional.empty();
    if (partialFile.isPresent()) {
      return new RangeSender(partialFile.get(), incoming.orElseThrow());
    }
    var progress = new IncomingBlob();
    progress.addBytes(digest.getSizeBytes());
    progress.markEnded();
    return new RangeSender(store.openBlobFile(digest), progress);
  }

  /** Ends with an exception when the requester closes the stream. */
  void answerRequests(RpcStream stream, BlobStore store, Digest digest)
      throws IOException, InterruptedException {
    while (true) {
      ByteRange range = BlobFrames.readMessage(stream.getInputStream(), ByteRange.parser());
      long availableBytes = progress.awaitMoreThan(StripeSchedule.getEndOffset(range) - 1);
      if (range.getLengthBytes() == 0) {
        ByteString mac = store.getMac(digest);
        ByteRange.newBuilder()
            .setLengthBytes(availableBytes)
            .setMac(mac.isEmpty() ? progress.getMac() : mac)
            .build()
            .writeDelimitedTo(stream.getOutputStream());
      } else {
        try {
          stream.sendChunks(
              range.getLengthBytes(), Chunks.createReader(source, range.getOffsetBytes()));
        } catch (IOException e) {
          throw BlobSender.checkCopy(store, digest, e);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
