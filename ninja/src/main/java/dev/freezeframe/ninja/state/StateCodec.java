package dev.freezeframe.ninja.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.protocol.BuildState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;

/** Converts a large state on several threads. Concatenated messages parse as their union. */
final class StateCodec {
  private static final int FIELDS_PER_PART = 2048;

  private StateCodec() {}

  static BuildState parseState(byte[] bytes) throws IOException {
    List<ByteBuffer> parts = new ArrayList<>();
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    while (!input.isAtEnd()) {
      int start = input.getTotalBytesRead();
      for (int count = 0; count < FIELDS_PER_PART && !input.isAtEnd(); count++) {
        input.skipField(input.readTag());
      }
      parts.add(ByteBuffer.wrap(bytes, start, input.getTotalBytesRead() - start));
    }
    try {
      BuildState.Builder state = BuildState.newBuilder();
      parts.parallelStream().map(StateCodec::parsePart).toList().forEach(state::mergeFrom);
      return state.build();
    } catch (UncheckedIOException e) {
      throw new InvalidProtocolBufferException(e);
    }
  }

  /** Returns the state to which {@code addItem} has added each of {@code items}. */
  static <T> ByteString serializeItems(
      Collection<T> items, BiConsumer<BuildState.Builder, T> addItem) {
    List<List<T>> parts = items.stream().gather(Gatherers.windowFixed(FIELDS_PER_PART)).toList();
    return ByteString.copyFrom(
        parts.parallelStream()
            .map(
                part -> {
                  BuildState.Builder state = BuildState.newBuilder();
                  part.forEach(item -> addItem.accept(state, item));
                  return state.build().toByteString();
                })
            .toList());
  }

  private static BuildState parsePart(ByteBuffer part) {
    try {
      return BuildState.parseFrom(part);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
