package dev.freezeframe.worker.channel.socket;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.freezeframe.worker.channel.endpoint.Request;
import dev.freezeframe.worker.channel.endpoint.TaskLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Decodes and validates the request frames of the task protocol. */
final class RequestDecoder {
  private static final int PROTOCOL_VERSION = 1;
  private static final int CONNECT = 1;
  private static final int SEND = 2;
  private static final int RECEIVE = 3;
  private static final int CLOSE_CHANNEL = 4;
  private static final int SET_STATE = 5;
  private static final int SAFEPOINT = 6;
  private static final int COOPERATIVE_MODE = 1;
  private static final int GROUP_MODE = 2;
  private static final long NO_TIMEOUT = -1;

  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(TaskLimits.MAX_JSON_DEPTH)
                  .maxNumberLength(TaskLimits.MAX_JSON_NUMBER_DIGITS)
                  .maxNameLength(TaskLimits.MAX_JSON_KEY_LENGTH)
                  .build())
          .build();

  private final ByteBuffer frame;

  private RequestDecoder(ByteBuffer frame) {
    this.frame = frame;
  }

  /** Decodes a frame without its length field. The result shares the bytes of {@code frame}. */
  static Request decodeRequest(ByteBuffer frame) throws ProtocolException {
    try {
      Request request = new RequestDecoder(frame).readRequest();
      if (frame.hasRemaining()) {
        throw new ProtocolException(
            "request has %d bytes after its last field".formatted(frame.remaining()));
      }
      return request;
    } catch (BufferUnderflowException e) {
      throw new ProtocolException(
          "request of %d bytes ends inside a field".formatted(frame.limit()));
    }
  }

  private Request readRequest() throws ProtocolException {
    int type = Byte.toUnsignedInt(frame.get());
    return switch (type) {
      case CONNECT -> readConnect();
      case SEND -> readSend();
      case RECEIVE -> readReceive();
      case CLOSE_CHANNEL ->
          new Request.CloseChannel(readString("receiver", TaskLimits.MAX_REQUEST_BYTES));
      case SET_STATE -> readSetState();
      case SAFEPOINT -> new Request.Safepoint(readString("label", TaskLimits.MAX_NAME_BYTES));
      default -> throw new ProtocolException("unknown request type " + type);
    };
  }

  private Request readConnect() throws ProtocolException {
    int version = Byte.toUnsignedInt(frame.get());
    if (version != PROTOCOL_VERSION) {
      throw new ProtocolException(
          "task protocol version %d is not supported; this worker supports version %d"
              .formatted(version, PROTOCOL_VERSION));
    }
    int mode = Byte.toUnsignedInt(frame.get());
    if (mode == GROUP_MODE) {
      return new Request.Connect(true, OptionalLong.of(frame.getLong()));
    }
    if (mode > COOPERATIVE_MODE) {
      throw new ProtocolException("unknown safepoint mode " + mode);
    }
    return new Request.Connect(mode == COOPERATIVE_MODE);
  }

  private Request readSend() throws ProtocolException {
    String receiver = readString("receiver", TaskLimits.MAX_REQUEST_BYTES);
    long messageCount = Integer.toUnsignedLong(frame.getInt());
    if (messageCount > TaskLimits.MAX_BATCH_COUNT) {
      throw new ProtocolException(
          "batch of %d messages exceeds the limit of %d"
              .formatted(messageCount, TaskLimits.MAX_BATCH_COUNT));
    }
    List<ByteString> payloads = new ArrayList<>((int) messageCount);
    while (payloads.size() < messageCount) {
      payloads.add(readBytes("payload", TaskLimits.MAX_PAYLOAD_BYTES));
    }
    return new Request.Send(receiver, payloads);
  }

  private Request readReceive() throws ProtocolException {
    long maxCount = Integer.toUnsignedLong(frame.getInt());
    long timeoutMicros = frame.getLong();
    if (maxCount == 0) {
      throw new ProtocolException("max_count must be at least 1");
    }
    if (timeoutMicros < NO_TIMEOUT) {
      throw new ProtocolException(
          "timeout of %d microseconds is negative".formatted(timeoutMicros));
    }
    return new Request.Receive(
        (int) Math.min(maxCount, TaskLimits.MAX_BATCH_COUNT),
        timeoutMicros == NO_TIMEOUT
            ? OptionalLong.empty()
            : OptionalLong.of(TimeUnit.MICROSECONDS.toNanos(timeoutMicros)));
  }

  private Request readSetState() throws ProtocolException {
    String name = readString("variable name", TaskLimits.MAX_NAME_BYTES);
    String json = readString("variable value", TaskLimits.MAX_PAYLOAD_BYTES);
    Optional<String> problem = findJsonProblem(json);
    if (problem.isPresent()) {
      throw new ProtocolException("the value of variable \"%s\" %s".formatted(name, problem.get()));
    }
    return new Request.SetState(name, json);
  }

  private static Optional<String> findJsonProblem(String json) {
    try (JsonParser parser = JSON.createParser(json)) {
      boolean singleValue = parser.nextToken() != null && parser.skipChildren().nextToken() == null;
      return singleValue
          ? Optional.empty()
          : Optional.of("is invalid JSON: expected exactly one value");
    } catch (StreamConstraintsException _) {
      return Optional.of(
          "exceeds a limit of JSON values: %d levels of nesting, numbers of %d digits, or keys of %d characters"
              .formatted(
                  TaskLimits.MAX_JSON_DEPTH,
                  TaskLimits.MAX_JSON_NUMBER_DIGITS,
                  TaskLimits.MAX_JSON_KEY_LENGTH));
    } catch (JsonProcessingException e) {
      return Optional.of("is invalid JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String readString(String fieldName, int maxBytes) throws ProtocolException {
    ByteString bytes = readBytes(fieldName, maxBytes);
    if (!bytes.isValidUtf8()) {
      throw new ProtocolException(fieldName + " is not valid UTF-8");
    }
    return bytes.toStringUtf8();
  }

  private ByteString readBytes(String fieldName, int maxBytes) throws ProtocolException {
    long length = Integer.toUnsignedLong(frame.getInt());
    if (length > maxBytes) {
      throw new ProtocolException(
          "%s of %d bytes exceeds the limit of %d bytes".formatted(fieldName, length, maxBytes));
    }
    if (length > frame.remaining()) {
      throw new BufferUnderflowException();
    }
    int start = frame.position();
    frame.position(start + (int) length);
    return UnsafeByteOperations.unsafeWrap(
        frame.array(), frame.arrayOffset() + start, (int) length);
  }
}
