package dev.freezeframe.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import dev.freezeframe.transport.Timeouts;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a replica does as the leader of one term. Thread-safe.
 *
 * <p>The entries committed in a term are a prefix of those proposed in it. SOFAJRaft alone does not
 * ensure that: it drops proposals while a queue is full or a transfer is pending, and then accepts
 * later ones. In both cases this class ends the term instead.
 */
final class Leadership {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);
  private static final int MAX_BACKLOG_ENTRIES = RaftNodeOptions.QUEUE_CAPACITY / 2;
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);
  private static final long CATCH_UP_CHECK_INTERVAL_MS = 100;

  private static final int MAX_CATCH_UP_MARGIN_ENTRIES = 1000;

  private final NodeImpl node;
  private final ReplicaContext context;
  private final AtomicReference<@Nullable Term> activeTerm = new AtomicReference<>();

  /** Incremented before and after a membership change, so it is odd during one. */
  private final AtomicLong membershipChangeSequence = new AtomicLong();

  private volatile long lastStartedTerm;
  private volatile long appliedIndex;

  /** The last index at the start of the latest membership change. */
  private volatile long catchUpIndex;

  /** False if this replica leads only to complete its own removal, which another term began. */
  private volatile boolean isMember = true;

  private record Term(long number, AtomicInteger pendingCount, AtomicBoolean abandoned) {}

  Leadership(NodeImpl node, ReplicaContext context) {
    this.node = node;
    this.context = context;
  }

  /** Returns false if this replica has led in {@code term} before, and steps down. */
  boolean startTerm(long term) {
    if (term == lastStartedTerm) {
      stepDown(term, "the leadership transfer timed out");
      return false;
    }
    lastStartedTerm = term;
    activeTerm.set(new Term(term, new AtomicInteger(), new AtomicBoolean()));

    return true;
  }

  /** Returns false if no term had started. */
  boolean stopTerm(String reason) {
    Term term = activeTerm.getAndSet(null);
    if (term != null) {
      LOGGER
          .atInfo()
          .addKeyValue("term", term.number())
          .addKeyValue("reason", reason)
          .log("leadership stopped");
    }
    return term != null;
  }

  boolean isActive() {
    return activeTerm.get() != null;
  }

  void recordAppliedIndex(long index) {
    appliedIndex = index;
  }

  /** Takes the new members of each committed change. */
  void recordMembers(Configuration members) {
    isMember = members.contains(node.getServerId());
  }

  /**
   * Returns how many entries a new member may lack: only those that were appended since the change
   * began. A margin of 0 might never be met under load.
   */
  int getCatchUpMargin() {
    return Math.clamp(
        context.storage().getLastDurableIndex() - catchUpIndex, 0, MAX_CATCH_UP_MARGIN_ENTRIES);
  }

  CompletableFuture<Boolean> proposeEmptyEntry() {
    return proposeEntry(lastStartedTerm, new byte[0]);
  }

  /** Returns whether the entry was applied. After false, a later leader may still commit it. */
  CompletableFuture<Boolean> proposeEntry(long expectedTerm, byte[] entry) {
    Term term = activeTerm.get();
    if (term == null || term.number() != expectedTerm) {
      return CompletableFuture.completedFuture(false);
    }
    // The followers can commit entries that are still queued for this replica's disk.
    long unsyncedCount = Math.max(0, appliedIndex - context.storage().getLastDurableIndex());
    if (term.pendingCount().incrementAndGet() + unsyncedCount > MAX_BACKLOG_ENTRIES) {
      abandonTerm(term, "more than " + MAX_BACKLOG_ENTRIES + " entries are queued");
    }
    if (term.abandoned().get()) {
      return CompletableFuture.completedFuture(false);
    }
    var applied = new CompletableFuture<Boolean>();
    Closure done =
        status -> {
          term.pendingCount().decrementAndGet();
          if (!status.isOk()) {
            abandonTerm(term, status.toString());
          }
          applied.complete(status.isOk());
        };
    submitUnlessShutDown(() -> node.apply(new Task(ByteBuffer.wrap(entry), done, expectedTerm)));
    return applied;
  }

  CompletableFuture<Boolean> confirmTerm(long expectedTerm) {
    long sequence = membershipChangeSequence.get();
    return requestReadIndex()
        .thenCompose(
            confirmed -> {
              // SOFAJRaft's read index ignores the outgoing half of a joint configuration, and
              // counts the leader even if it is not in the other half.
              boolean membershipChanged =
                  !isMember || sequence % 2 == 1 || sequence != membershipChangeSequence.get();
              return membershipChanged
                  ? proposeEntry(expectedTerm, new byte[0])
                  : CompletableFuture.completedFuture(
                      confirmed && isActive() && lastStartedTerm == expectedTerm);
            });
  }

  /** Returns once {@code members} is the committed configuration. */
  synchronized void changeMembers(List<PeerId> members) throws IOException, InterruptedException {
    BlockingQueue<Status> result = new ArrayBlockingQueue<>(1);
    if (membershipChangeSequence.get() % 2 == 1) {
      throw new IOException("another membership change is in progress");
    }
    catchUpIndex = node.getLastLogIndex();
    membershipChangeSequence.incrementAndGet();
    node.changePeers(
        new Configuration(members),
        outcome -> {
          membershipChangeSequence.incrementAndGet();
          result.add(outcome);
        });
    Status status;
    while ((status = result.poll(CATCH_UP_CHECK_INTERVAL_MS, MILLISECONDS)) == null) {
      // An idle leader can miss that a new member has caught up (sofa-jraft pull request 1283).
      var _ = proposeEmptyEntry();
    }
    if (!status.isOk()) {
      throw new IOException("the membership change did not complete: " + status.getErrorMsg());
    }
  }

  private CompletableFuture<Boolean> requestReadIndex() {
    var confirmed = new CompletableFuture<Boolean>();
    // The closure's own timeout is disabled because it is never cancelled.
    var closure =
        new ReadIndexClosure(-1) {
          @Override
          public void run(Status status, long index, byte[] requestContext) {
            confirmed.complete(status.isOk());
          }
        };
    submitUnlessShutDown(() -> node.readIndex(new byte[0], closure));
    Timeouts.Timeout timeout =
        Timeouts.schedule(CONFIRMATION_TIMEOUT, () -> confirmed.complete(false));
    return confirmed.whenComplete((_, _) -> timeout.cancel());
  }

  /** A node that is shutting down fails the request's closure and also throws. */
  private void submitUnlessShutDown(Runnable submission) {
    try {
      submission.run();
    } catch (RuntimeException e) {
      if (node.getNodeState().isActive()) {
        throw e;
      }
    }
  }

  private void abandonTerm(Term term, String reason) {
    if (!term.abandoned().getAndSet(true) && node.isLeader(false)) {
      stepDown(term.number(), reason);
    }
  }

  private void stepDown(long term, String reason) {
    LOGGER.atWarn().addKeyValue("term", term).addKeyValue("reason", reason).log("stepping down");
    // SOFAJRaft has no method for this. A vote request of the next term with an empty log is always
    // refused, and has no effect if the node has already reached that term.
    String ownPeerId = node.getServerId().toString();
    RequestVoteRequest request =
        RequestVoteRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(ownPeerId)
            .setPeerId(ownPeerId)
            .setTerm(term + 1)
            .setLastLogTerm(0)
            .setLastLogIndex(0)
            .setPreVote(false)
            .build();
    context.backgroundExecutor().execute(() -> node.handleRequestVoteRequest(request));
  }
}
