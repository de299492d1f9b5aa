package dev.freezeframe.transport.tunnel;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A frame of the carrier that belongs to its tunnel: a byte of flags, and parts of the tunnel's
 * frames, each with a four-byte length. The flags are below 8. As the first byte of a protobuf
 * message that would be field number 0, so no frame of the carrier's own service starts with them.
 */
final class Segment {
  /** The limit for the parts of one segment, with their lengths. */
  static final int MAX_PAYLOAD_BYTES = 16 << 10;

  /** The receiver answers with a segment that has {@link #ACKNOWLEDGEMENT}. */
  static final int REQUESTS_ACKNOWLEDGEMENT = 1;

  /** The frame of the last part continues in the next segment. */
  static final int CONTINUES = 2;

  /** Answers the oldest unanswered request. Such a segment has no parts. */
  static final int ACKNOWLEDGEMENT = 4;

  private static final int ALL_FLAGS = REQUESTS_ACKNOWLEDGEMENT | CONTINUES | ACKNOWLEDGEMENT;

  private Segment() {}

  static boolean isSegment(byte[] frame) {
    return frame.length > 0 && (frame[0] & ~ALL_FLAGS) == 0;
  }

  static boolean hasFlag(byte[] segment, int flag) {
    return (segment[0] & flag) != 0;
  }

  static byte[] encodeParts(int flags, List<ByteBuffer> parts) {
    int payloadBytes = parts.stream().mapToInt(part -> Integer.BYTES + part.remaining()).sum();
    byte[] segment = new byte[1 + payloadBytes];
    ByteBuffer output = ByteBuffer.wrap(segment).put((byte) flags);
    parts.forEach(part -> output.putInt(part.remaining()).put(part));
    return segment;
  }

  static List<ByteBuffer> decodeParts(byte[] segment) throws ProtocolException {
    List<ByteBuffer> parts = new ArrayList<>();
    ByteBuffer input = ByteBuffer.wrap(segment).position(1);
    while (input.hasRemaining()) {
      int length = input.remaining() < Integer.BYTES ? -1 : input.getInt();
      if (length < 0 || length > input.remaining()) {
        throw new ProtocolException(
            "part %d of a tunnel segment of %d bytes is truncated"
                .formatted(parts.size(), segment.length));
      }
      parts.add(input.slice(input.position(), length));
      input.position(input.position() + length);
    }
    return parts;
  }
}
