package dev.freezeframe.artifact.transfer;

import dev.freezeframe.files.BlobFingerprint;
import dev.freezeframe.protocol.ByteRange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** Requests stripes on one route, and writes them to the blob's file. */
final class RangeReceiver {
  /** The requests in flight on the first route to a worker that has the whole blob. */
  private static final int MAX_PIPELINE_DEPTH = 4;

  /** In a distribution tree, each level adds the time for which a slow route holds its stripes. */
  private static final int MIN_PIPELINE_DEPTH = 2;

  private final RangeRoute route;
  private final StripeSchedule schedule;
  private final Deque<ByteRange> requested = new ArrayDeque<>();
  private volatile long availableBytes;

  RangeReceiver(RangeRoute route, StripeSchedule schedule) {
    this.route = route;
    this.schedule = schedule;
    schedule.addSource();
  }

  RangeRoute getRoute() {
    return route;
  }

  boolean hasWholeBlob() {
    return availableBytes == route.request().getDigest().getSizeBytes();
  }

  /**
   * Runs until it is interrupted, because it may have to take over the stripes of another route.
   */
  void receiveStripes(StorageClient client, StripedFile file) {
    try (PeerStream stream = client.requestRanges(route)) {
      while (true) {
        requestRanges(stream.getOutput());
        ByteRange range = requested.getFirst();
        if (range.getLengthBytes() == 0) {
          ByteRange reply = stream.readMessage(ByteRange.parser());
          file.expectContent(new BlobFingerprint(route.request().getDigest(), reply.getMac()));
          availableBytes = reply.getLengthBytes();
        } else {
          file.receiveStripe(stream, range);
          schedule.markWritten(range);
        }
        requested.removeFirst();
      }
    } catch (IOException | RuntimeException e) {
      schedule.removeSource(requested, e.toString());
    }
  }

  /** Fills the pipeline up to an empty range, and waits if it would stay empty. */
  private void requestRanges(OutputStream output) throws IOException {
    boolean isFirstRoute = route.connectionIndex() == 0 && !route.request().hasForwardTo();
    int depth = isFirstRoute && hasWholeBlob() ? MAX_PIPELINE_DEPTH : MIN_PIPELINE_DEPTH;
    while (requested.isEmpty()
        || (requested.size() < depth && requested.getLast().getLengthBytes() > 0)) {
      Optional<ByteRange> range = schedule.takeRange(availableBytes);
      if (range.isPresent()) {
        requested.add(range.get());
        range.get().writeDelimitedTo(output);
      } else if (requested.isEmpty()) {
        schedule.awaitUnassignedStripe();
      } else {
        break;
      }
    }
    output.flush();
  }
}
