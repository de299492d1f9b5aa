package dev.freezeframe.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes the requests and decodes the replies of the task socket protocol. */
final class Frames {
  static final byte MESSAGES = (byte) 129;
  static final byte TIMEOUT = (byte) 131;
  static final byte ERROR = (byte) 132;
  static final long NO_TIMEOUT = -1;

  private static final byte PROTOCOL_VERSION = 1;
  private static final byte PREEMPTIVE_MODE = 0;
  private static final byte GROUP_MODE = 2;
  private static final byte CONNECT = 1;
  private static final byte SEND = 2;
  private static final byte RECEIVE = 3;
  private static final byte CLOSE_CHANNEL = 4;
  private static final byte SET_STATE = 5;
  private static final byte SAFEPOINT = 6;
  private static final int MAX_REQUEST_BYTES = (4 << 20) + (64 << 10);

  private Frames() {}

  static ByteBuffer encodeConnect(Safepoints safepoints, long groupId) {
    return safepoints == Safepoints.COOPERATIVE
        ? allocateFrame(CONNECT, 2 + Long.BYTES)
            .put(PROTOCOL_VERSION)
            .put(GROUP_MODE)
            .putLong(groupId)
            .flip()
        : allocateFrame(CONNECT, 2).put(PROTOCOL_VERSION).put(PREEMPTIVE_MODE).flip();
  }

  static ByteBuffer encodeSend(String receiver, List<byte[]> payloads) {
    byte[] name = receiver.getBytes(UTF_8);
    long bodyBytes = 2L * Integer.BYTES + name.length + countFieldBytes(payloads);
    ByteBuffer frame = allocateFrame(SEND, bodyBytes).putInt(name.length).put(name);
    return putFields(frame.putInt(payloads.size()), payloads).flip();
  }

  static ByteBuffer encodeReceive(int maxCount, long timeoutMicros) {
    return allocateFrame(RECEIVE, Integer.BYTES + Long.BYTES)
        .putInt(maxCount)
        .putLong(timeoutMicros)
        .flip();
  }

  static ByteBuffer encodeCloseChannel(String receiver) {
    return encodeStrings(CLOSE_CHANNEL, receiver);
  }

  static ByteBuffer encodeSetState(String name, String json) {
    return encodeStrings(SET_STATE, name, json);
  }

  static ByteBuffer encodeSafepoint(String label) {
    return encodeStrings(SAFEPOINT, label);
  }

  /** Returns the messages of a reply, which are none unless its type is {@link #MESSAGES}. */
  static List<Message> decodeMessages(ByteBuffer reply) {
    int messageCount = reply.get() == MESSAGES ? reply.getInt() : 0;
    List<Message> messages = new ArrayList<>(messageCount);
    while (messages.size() < messageCount) {
      messages.add(
          new Message(readString(reply), reply.getInt(), reply.getLong(), readBytes(reply)));
    }
    return messages;
  }

  static String decodeError(ByteBuffer reply) {
    return readString(reply.position(1));
  }

  private static ByteBuffer encodeStrings(byte type, String... strings) {
    List<byte[]> fields = Arrays.stream(strings).map(text -> text.getBytes(UTF_8)).toList();
    return putFields(allocateFrame(type, countFieldBytes(fields)), fields).flip();
  }

  private static ByteBuffer allocateFrame(byte type, long bodyBytes) {
    long frameBytes = 1 + bodyBytes;
    if (frameBytes > MAX_REQUEST_BYTES) {
      // The worker would close the connection instead of reading the frame.
      throw new TaskException(
          "request of %d bytes exceeds the limit of %d bytes"
              .formatted(frameBytes, MAX_REQUEST_BYTES));
    }
    return ByteBuffer.allocate(Integer.BYTES + (int) frameBytes).putInt((int) frameBytes).put(type);
  }

  private static long countFieldBytes(List<byte[]> fields) {
    long byteCount = 0;
    for (byte[] field : fields) {
      byteCount += (long) Integer.BYTES + field.length;
    }
    return byteCount;
  }

  private static ByteBuffer putFields(ByteBuffer frame, List<byte[]> fields) {
    for (byte[] field : fields) {
      frame.putInt(field.length).put(field);
    }
    return frame;
  }

  private static String readString(ByteBuffer reply) {
    return new String(readBytes(reply), UTF_8);
  }

  private static byte[] readBytes(ByteBuffer reply) {
    byte[] bytes = new byte[reply.getInt()];
    reply.get(bytes);
    return bytes;
  }
}
