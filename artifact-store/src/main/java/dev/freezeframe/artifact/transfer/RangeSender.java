package dev.freezeframe.artifact.transfer;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.files.BlobFrames;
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
  private final RangeSource source;
  private final IncomingBlob progress;

  private RangeSender(RangeSource source, IncomingBlob progress) {
    this.source = source;
    this.progress = progress;
  }

  static RangeSender openBlob(BlobStore store, Digest digest, Optional<IncomingBlob> incoming)
      throws IOException, InterruptedException {
    Optional<FileChannel> partialFile =
        incoming.isPresent() ? incoming.get().openPartialFile() : Optional.empty();
    if (partialFile.isPresent()) {
      return new RangeSender(RangeSource.wrapChannel(partialFile.get()), incoming.orElseThrow());
    }
    RangeSender sender =
        wrapCompleteSource(
            RangeSource.wrapChannel(FileChannel.open(store.getBlobFile(digest))),
            digest.getSizeBytes());
    store.findChecksum(digest).ifPresent(sender.progress::setChecksum);
    return sender;
  }

  static RangeSender wrapCompleteSource(RangeSource source, long sizeBytes) {
    var progress = new IncomingBlob();
    progress.addBytes(sizeBytes);
    progress.markEnded();
    return new RangeSender(source, progress);
  }

  /** Ends with an exception when the requester closes the stream. */
  void answerRequests(RpcStream stream) throws IOException, InterruptedException {
    while (true) {
      ByteRange range = BlobFrames.readMessage(stream.getInputStream(), ByteRange.parser());
      long availableBytes = progress.awaitMoreThan(StripeSchedule.getEndOffset(range) - 1);
      if (range.getLengthBytes() == 0) {
        ByteRange.Builder answer = ByteRange.newBuilder().setLengthBytes(availableBytes);
        progress.findChecksum().ifPresent(answer::setChecksum);
        answer.build().writeDelimitedTo(stream.getOutputStream());
      } else {
        stream.sendChunks(range.getLengthBytes(), source.createReader(range.getOffsetBytes()));
      }
    }
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
