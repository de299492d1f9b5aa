package dev.freezeframe.ninja.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Version 4 of the file {@code .ninja_deps}, which has the depfiles of the edges with {@code deps}.
 * Each record starts with its size. A path record assigns the next ID to a path. A dependency
 * record, whose size has the top bit set, has an output's ID and time, and the IDs of its inputs.
 */
final class NinjaDeps {
  private static final ByteString HEADER = ByteString.copyFromUtf8("# ninjadeps\n\4\0\0\0");
  private static final int DEPENDENCY_FLAG = 0x80000000;
  private static final int INPUTS_OFFSET = Integer.BYTES + Long.BYTES;

  /** The size limit of {@code ninja}, which discards the rest of the file at a larger record. */
  private static final int MAX_INPUT_COUNT = ((1 << 19) - 1 - INPUTS_OFFSET) / Integer.BYTES;

  /** The file is rewritten if it has more than this many records for each output. */
  private static final int MAX_RECORDS_PER_OUTPUT = 3;

  /** {@code modifiedTimeNanos} is that of the output when the inputs were recorded. */
  record Entry(long modifiedTimeNanos, List<String> inputs) {}

  private final Path file;
  private final List<String> paths = new ArrayList<>();
  private final Map<String, Integer> idsByPath = new HashMap<>();
  private final Map<String, ByteBuffer> recordsByOutput = new HashMap<>();
  private int dependencyRecordCount;
  private int validSizeBytes;

  NinjaDeps(Path file) throws IOException {
    this.file = file;
    ByteString bytes =
        UnsafeByteOperations.unsafeWrap(
            Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0]);
    if (bytes.startsWith(HEADER)) {
      ByteBuffer content =
          bytes.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN).position(HEADER.size());
      do {
        validSizeBytes = content.position();
      } while (parseRecord(content));
    }
  }

  Optional<Entry> findEntry(String output) {
    ByteBuffer record = recordsByOutput.get(output);
    if (record == null) {
      return Optional.empty();
    }
    List<String> inputs = new ArrayList<>();
    for (int offset = INPUTS_OFFSET; offset < record.limit(); offset += Integer.BYTES) {
      if (!isKnownId(record.getInt(offset))) {
        return Optional.empty();
      }
      inputs.add(paths.get(record.getInt(offset)));
    }
    return Optional.of(new Entry(record.getLong(Integer.BYTES), inputs));
  }

  /** Creates the file if it is missing. This instance must not be used afterwards. */
  void appendEntries(Map<String, Entry> entriesByOutput) throws IOException {
    Map<String, Entry> entries = new LinkedHashMap<>(entriesByOutput);
    if (dependencyRecordCount > MAX_RECORDS_PER_OUTPUT * recordsByOutput.size()) {
      for (String output : recordsByOutput.keySet()) {
        findEntry(output).ifPresent(entry -> entries.putIfAbsent(output, entry));
      }
      idsByPath.clear();
      validSizeBytes = 0;
    }
    ByteArrayOutputStream added = new ByteArrayOutputStream();
    if (validSizeBytes == 0) {
      added.writeBytes(HEADER.toByteArray());
    }
    entries.forEach(
        (output, entry) -> {
          if (entry.inputs().size() <= MAX_INPUT_COUNT) {
            int size = INPUTS_OFFSET + Integer.BYTES * entry.inputs().size();
            byte[] bytes = new byte[Integer.BYTES + size];
            ByteBuffer record = wrapBytes(bytes).putInt(size | DEPENDENCY_FLAG);
            record.putInt(assignId(output, added)).putLong(entry.modifiedTimeNanos());
            entry.inputs().forEach(input -> record.putInt(assignId(input, added)));
            added.writeBytes(bytes);
          }
        });
    Files.createDirectories(file.resolveSibling(""));
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      added.writeTo(
          Channels.newOutputStream(channel.truncate(validSizeBytes).position(validSizeBytes)));
    }
  }

  private int assignId(String path, ByteArrayOutputStream added) {
    Integer id = idsByPath.get(path);
    if (id == null) {
      id = idsByPath.size();
      idsByPath.put(path, id);
      byte[] name = path.getBytes(UTF_8);
      int size = Math.ceilDiv(name.length, Integer.BYTES) * Integer.BYTES + Integer.BYTES;
      byte[] bytes = new byte[Integer.BYTES + size];
      wrapBytes(bytes).putInt(size).put(name).putInt(size, ~id);
      added.writeBytes(bytes);
    }
    return id;
  }

  /** Returns false at the end of the file, and at a truncated or damaged record. */
  private boolean parseRecord(ByteBuffer content) {
    int sizeField = content.remaining() < Integer.BYTES ? 0 : content.getInt();
    int size = sizeField & ~DEPENDENCY_FLAG;
    if (size <= Integer.BYTES || size % Integer.BYTES != 0 || size > content.remaining()) {
      return false;
    }
    int start = content.position();
    ByteBuffer record = content.slice(start, size).order(ByteOrder.LITTLE_ENDIAN);
    content.position(start + size);
    if (sizeField != size) {
      if (size < INPUTS_OFFSET || !isKnownId(record.getInt(0))) {
        return false;
      }
      recordsByOutput.put(paths.get(record.getInt(0)), record);
      dependencyRecordCount++;
      return true;
    }
    String path = UTF_8.decode(record.slice(0, size - Integer.BYTES)).toString().replace("\0", "");
    return record.getInt(size - Integer.BYTES) == ~paths.size()
        && idsByPath.putIfAbsent(path, paths.size()) == null
        && paths.add(path);
  }

  private boolean isKnownId(int id) {
    return id >= 0 && id < paths.size();
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
