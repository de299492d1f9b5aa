package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.api.inspection.MessageInfo;
import dev.freezeframe.api.inspection.MessagePage;
import dev.freezeframe.api.inspection.UnavailablePart;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.protocol.MessagesRequest;
import dev.freezeframe.protocol.OutboundState;
import dev.freezeframe.protocol.PartCopy;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.rpc.CutMethods;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcStream;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the messages in flight in a cut from the sender's log, or from any copy. Thread-safe. */
final class MessageFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageFetcher.class);
  private static final String MESSAGES_UNREADABLE = "messages_unreadable";
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(20);

  /** A page ends with the message that reaches either bound. */
  record PageSize(int maxCount, int payloadBytes) {
    static PageSize ofCount(int maxCount) {
      return new PageSize(maxCount, 8 << 20);
    }
  }

  /** The consecutive messages that have been read for one page. */
  private static final class Page {
    final List<MessageInfo> messages = new ArrayList<>();
    final int senderAttempt;
    final long lastSequence;
    long nextSequence;
    long remainingBytes;

    Page(int senderAttempt, long firstSequence, long lastSequence, int maxPayloadBytes) {
      this.senderAttempt = senderAttempt;
      this.nextSequence = firstSequence;
      this.lastSequence = lastSequence;
      this.remainingBytes = maxPayloadBytes;
    }

    boolean isFull() {
      return nextSequence > lastSequence || remainingBytes <= 0;
    }

    void addPayload(byte[] payload) {
      remainingBytes -= payload.length;
      messages.add(
          new MessageInfo(
              senderAttempt, nextSequence++, Base64.getEncoder().encodeToString(payload)));
    }
  }

  private final RpcClient rpc;
  private final WorkerDirectory workers;
  private final RunCut cut;

  /** Workers that did not answer, so that a snapshot waits for each of them only once. */
  private final Set<WorkerAddress> failedWorkers = ConcurrentHashMap.newKeySet();

  /** The worker that has supplied each sender's latest page. */
  private final Map<Integer, WorkerAddress> lastSources = new ConcurrentHashMap<>();

  MessageFetcher(RpcClient rpc, WorkerDirectory workers, RunCut cut) {
    this.rpc = rpc;
    this.workers = workers;
    this.cut = cut;
  }

  /** Returns the first messages in flight whose sequence number exceeds {@code afterSequence}. */
  MessagePage fetchPage(ChannelState channel, long afterSequence, PageSize size) {
    if (channel.getInFlightCount().isEmpty()) {
      var ends = new TreeSet<>(List.of(channel.sender(), channel.receiver()));
      List<UnavailablePart> unavailable = cut.listUnavailableParts(ends);
      return createPage(
          List.of(),
          null,
          unavailable.isEmpty() ? List.of(describeStoppedSender(channel)) : unavailable);
    }
    long sentCount = channel.sentCount().orElseThrow();
    long skippedCount = Math.max(afterSequence, channel.receivedCount().orElseThrow());
    if (skippedCount >= sentCount) {
      return createPage(List.of(), null, List.of());
    }
    long endSequence = skippedCount + Math.min(sentCount - skippedCount, size.maxCount());
    Page page =
        new Page(channel.senderAttempt(), skippedCount + 1, endSequence, size.payloadBytes());
    Optional<PartCopy.LogTail> tail = cut.copies().findTail(channel.sender(), channel.receiver());
    long deadlineNanos = System.nanoTime() + SEARCH_TIMEOUT.toNanos();
    // A backup has a prefix of the messages, and the acknowledgement has the rest.
    while (!page.isFull()) {
      if (tail.isPresent() && page.nextSequence >= tail.get().getFirstSequence()) {
        page.addPayload(
            tail.get()
                .getPayloads((int) (page.nextSequence - tail.get().getFirstSequence()))
                .toByteArray());
      } else if (!readFromAnySource(channel, page, deadlineNanos)) {
        break;
      }
    }
    if (page.messages.isEmpty()) {
      return createPage(
          List.of(),
          null,
          List.of(cut.describeUnavailablePart(channel.sender(), MESSAGES_UNREADABLE)));
    }
    long lastSequence = page.nextSequence - 1;
    return createPage(page.messages, lastSequence < sentCount ? lastSequence : null, List.of());
  }

  /** Returns whether some worker has supplied the next messages of {@code page}. */
  private boolean readFromAnySource(ChannelState channel, Page page, long deadlineNanos) {
    long firstSequence = page.nextSequence;
    MessagesRequest request = createRequest(channel);
    for (WorkerAddress source : listSources(request)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        break;
      }
      tryRead(source, request, page);
      if (page.nextSequence > firstSequence) {
        lastSources.put(channel.sender(), source);
        return true;
      }
    }
    return false;
  }

  /** The end of the run has destroyed the attempt's log, and the record of its worker. */
  private UnavailablePart describeStoppedSender(ChannelState channel) {
    return new UnavailablePart(
        cut.getTaskName(channel.sender()), channel.senderAttempt(), "", MESSAGES_UNREADABLE);
  }

  private MessagePage createPage(
      List<MessageInfo> messages, @Nullable Long nextAfter, List<UnavailablePart> unavailable) {
    boolean live = RunCut.isLive(cut.run());
    return new MessagePage(
        cut.getEpoch().value(),
        !live && unavailable.isEmpty(),
        live,
        messages,
        nextAfter,
        unavailable);
  }

  /** Returns a request without sequence numbers, which each call sets. */
  private MessagesRequest createRequest(ChannelState channel) {
    MessagesRequest.Builder request =
        MessagesRequest.newBuilder()
            .setOwnerNonce(cut.getAttempt(channel.sender()).getWorker().getNonce())
            .setRange(
                LogRange.newBuilder()
                    .setSender(cut.run().getCurrentAttempt(channel.sender()))
                    .setReceiver(channel.receiver()));
    AttemptResult result = cut.getAttempt(channel.sender()).getResult();
    for (OutboundState outbound : result.getEndpoint().getOutboundList()) {
      if (outbound.getReceiver() == channel.receiver()) {
        request.getSavedBuilder().setState(outbound).addAllHolders(listHolders(result));
      }
    }
    return request.build();
  }

  private List<WorkerAddress> listHolders(AttemptResult result) {
    return result.getSaved().getHoldersList().stream()
        .flatMap(holder -> workers.findAddress(holder).stream())
        .sorted(Comparator.comparing(holder -> !workers.isReachable(holder)))
        .toList();
  }

  private Collection<WorkerAddress> listSources(MessagesRequest request) {
    if (request.hasSaved()) {
      return request.getSaved().getHoldersList();
    }
    int sender = request.getRange().getSender().getTask();
    Set<WorkerAddress> sources = new LinkedHashSet<>();
    Optional.ofNullable(lastSources.get(sender)).ifPresent(sources::add);
    cut.findPart(sender).flatMap(RunCut.FetchedPart::source).ifPresent(sources::add);
    workers
        .findAddress(cut.getAttempt(sender).getWorker())
        .ifPresent(
            owner -> {
              if (workers.isReachable(owner)) {
                sources.add(owner);
              }
              sources.addAll(workers.findBackupCandidates(owner));
              sources.add(owner);
            });
    // See PartFetcher: the holder of a backup can be anywhere on the ring.
    sources.addAll(workers.listReachableWorkers());
    return sources;
  }

  /** Adds as many of the requested messages to {@code page} as {@code source} supplies. */
  private void tryRead(WorkerAddress source, MessagesRequest request, Page page) {
    if (failedWorkers.contains(source)) {
      return;
    }
    for (int callCount = 1; ; callCount++) {
      try {
        readMessages(source, request, page);
        return;
      } catch (IOException e) {
        LOGGER.debug("cannot read messages from {}: {}", source.getWorker(), e.getMessage());
        if (!(e instanceof RpcException failure)) {
          return;
        }
        if (!workers.shouldRetryRead(source, failure, callCount)) {
          if (failure.getCode() == RpcErrorCode.UNAVAILABLE
              || failure.getCode() == RpcErrorCode.TIMEOUT) {
            failedWorkers.add(source);
          }
          return;
        }
      }
    }
  }

  private void readMessages(WorkerAddress source, MessagesRequest request, Page page)
      throws IOException {
    MessagesRequest.Builder remaining = request.toBuilder();
    remaining
        .getRangeBuilder()
        .setFirstSequence(page.nextSequence)
        .setMessageCount(page.lastSequence - page.nextSequence + 1);
    try (RpcStream stream =
        rpc.openStream(
            NodeAddress.of(source), CutMethods.READ_MESSAGES, remaining.build(), IDLE_TIMEOUT)) {
      var input = new DataInputStream(new BufferedInputStream(stream.getInputStream()));
      while (!page.isFull()) {
        byte[] payload = new byte[input.readInt()];
        input.readFully(payload);
        page.addPayload(payload);
      }
    }
  }
}
