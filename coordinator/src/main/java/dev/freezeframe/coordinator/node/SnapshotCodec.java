package dev.freezeframe.coordinator.node;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.freezeframe.coordinator.state.StateSnapshot;
import dev.freezeframe.protocol.ClusterSnapshot;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Serializes a snapshot as length-delimited messages: the cluster's, then each run's. A message
 * without a header holds further task plans or task states of the preceding run. No message then
 * approaches protobuf's limit of 2 GiB, and all cores can parse them.
 */
final class SnapshotCodec {
  static final int MAX_PART_BYTES = 1 << 20;

  /** Bounds the serialized parts in memory. */
  private static final int MAX_UNMERGED_PARTS = 32;

  private SnapshotCodec() {}

  static void writeSnapshot(StateSnapshot snapshot, OutputStream output) throws IOException {
    snapshot.cluster().writeDelimitedTo(output);
    for (Supplier<RunSnapshot> run : snapshot.runs()) {
      writeRun(run.get(), output);
    }
  }

  private static void writeRun(RunSnapshot run, OutputStream output) throws IOException {
    RunSnapshot.Builder first = run.toBuilder().clearTasks();
    if (run.hasPlan()) {
      first.getPlanBuilder().clearTasks();
    }
    first.build().writeDelimitedTo(output);
    writeParts(
        run.getPlan().getTasksList(),
        tasks -> RunSnapshot.newBuilder().setPlan(WorkflowPlan.newBuilder().addAllTasks(tasks)),
        output);
    writeParts(run.getTasksList(), tasks -> RunSnapshot.newBuilder().addAllTasks(tasks), output);
  }

  private static <T extends MessageLite> void writeParts(
      List<T> elements, Function<List<T>, RunSnapshot.Builder> createPart, OutputStream output)
      throws IOException {
    int start = 0;
    long partBytes = 0;
    for (int end = 1; end <= elements.size(); end++) {
      partBytes += elements.get(end - 1).getSerializedSize();
      if (end == elements.size()
          || partBytes + elements.get(end).getSerializedSize() > MAX_PART_BYTES) {
        createPart.apply(elements.subList(start, end)).build().writeDelimitedTo(output);
        start = end;
        partBytes = 0;
      }
    }
  }

  static StateSnapshot readSnapshot(InputStream input) throws IOException {
    ClusterSnapshot cluster = ClusterSnapshot.parseDelimitedFrom(input);
    StateSnapshot.checkFormatVersion(cluster.getFormatVersion());
    List<RunSnapshot.Builder> builders = new ArrayList<>();
    Queue<CompletableFuture<RunSnapshot>> parts = new ArrayDeque<>();
    for (int firstByte = input.read(); firstByte >= 0; firstByte = input.read()) {
      byte[] bytes = readPart(firstByte, input);
      parts.add(CompletableFuture.supplyAsync(() -> parsePart(bytes)));
      if (parts.size() == MAX_UNMERGED_PARTS) {
        mergePart(parts.remove(), builders);
      }
    }
    for (CompletableFuture<RunSnapshot> part : parts) {
      mergePart(part, builders);
    }
    List<Supplier<RunSnapshot>> runs = new ArrayList<>();
    for (RunSnapshot.Builder builder : builders) {
      RunSnapshot run = builder.build();
      runs.add(() -> run);
    }
    return new StateSnapshot(cluster, runs);
  }

  private static byte[] readPart(int firstByte, InputStream input) throws IOException {
    int sizeBytes = CodedInputStream.readRawVarint32(firstByte, input);
    byte[] bytes = input.readNBytes(sizeBytes);
    if (bytes.length < sizeBytes) {
      throw new EOFException("the snapshot ends within a message of " + sizeBytes + " bytes");
    }
    return bytes;
  }

  private static RunSnapshot parsePart(byte[] bytes) {
    try {
      RunSnapshot part = RunSnapshot.parseFrom(bytes);
      // The tasks memoize their sizes, which the graph adds up on a single thread.
      var _ = part.getPlan().getSerializedSize();
      return part;
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void mergePart(
      CompletableFuture<RunSnapshot> parsed, List<RunSnapshot.Builder> builders)
      throws IOException {
    RunSnapshot part;
    try {
      part = parsed.join();
    } catch (CompletionException e) {
      throw new IOException("cannot parse a part of the snapshot", e.getCause());
    }
    if (part.hasHeader()) {
      builders.add(part.toBuilder());
    } else if (part.hasPlan()) {
      builders.getLast().getPlanBuilder().addAllTasks(part.getPlan().getTasksList());
    } else {
      builders.getLast().addAllTasks(part.getTasksList());
    }
  }
}
