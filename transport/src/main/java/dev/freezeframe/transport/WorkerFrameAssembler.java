package dev.freezeframe.transport;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.WorkerFrame;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Optional;

/** Parses what one {@link WorkerFrameSender} sends. Confined to the connection's event loop. */
public final class WorkerFrameAssembler {
  /** A worker's default heap limit, which no report can reach. */
  private static final int MAX_ASSEMBLED_BYTES = 1 << 30;

  private ByteString fragments = ByteString.EMPTY;

  /** Returns the frame that {@code bytes} holds or completes, or empty if more fragments follow. */
  public Optional<WorkerFrame> parseFrame(byte[] bytes) throws IOException {
    WorkerFrame frame = WorkerFrame.parseFrom(bytes);
    if (!frame.hasFragment()) {
      return Optional.of(frame);
    }
    ByteString received = fragments.concat(frame.getFragment().getContent());
    if (received.size() > MAX_ASSEMBLED_BYTES) {
      throw new ProtocolException(
          "a fragmented frame exceeds the limit of " + MAX_ASSEMBLED_BYTES + " bytes");
    }
    if (!frame.getFragment().getLast()) {
      fragments = received;
      return Optional.empty();
    }
    fragments = ByteString.EMPTY;
    return Optional.of(WorkerFrame.parseFrom(received));
  }
}
