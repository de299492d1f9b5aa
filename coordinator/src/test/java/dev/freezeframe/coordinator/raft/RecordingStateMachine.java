package dev.freezeframe.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.transport.config.CoordinatorEndpoint;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** A state machine whose state is the list of its entries. */
final class RecordingStateMachine implements ReplicatedStateMachine {
  private volatile List<String> memberIds = List.of();
  final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  final Queue<Long> startedTerms = new ConcurrentLinkedQueue<>();
  final AtomicInteger restoreCount = new AtomicInteger();
  volatile OptionalLong leadingTerm = OptionalLong.empty();
  private final List<String> entries = new ArrayList<>();

  synchronized List<String> getEntries() {
    return List.copyOf(entries);
  }

  @Override
  public synchronized void applyEntry(long index, ByteBuffer entry) {
    entries.add(UTF_8.decode(entry).toString());
  }

  @Override
  public void onLeadershipStarted(long term) {
    startedTerms.add(term);
    leadingTerm = OptionalLong.of(term);
  }

  @Override
  public void onLeadershipStopped() {
    leadingTerm = OptionalLong.empty();
  }

  @Override
  public void onMembersChanged(List<CoordinatorEndpoint> members) {
    memberIds = members.stream().map(CoordinatorEndpoint::id).toList();
  }

  List<String> getMemberIds() {
    return memberIds;
  }

  @Override
  public CompletableFuture<SnapshotContent> captureSnapshot() {
    byte[] content = String.join("\n", getEntries()).getBytes(UTF_8);
    return CompletableFuture.completedFuture(output -> output.write(content));
  }

  @Override
  public synchronized void restoreSnapshot(InputStream input) throws IOException {
    restoreCount.incrementAndGet();
    entries.clear();
    entries.addAll(new String(input.readAllBytes(), UTF_8).lines().toList());
  }

  @Override
  public void onFailure(Throwable cause) {
    failures.add(cause);
  }
}
