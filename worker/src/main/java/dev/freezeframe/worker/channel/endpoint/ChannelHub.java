package dev.freezeframe.worker.channel.endpoint;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import dev.freezeframe.worker.channel.endpoint.PeerNetwork.PullOrigin;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Holds the endpoints of one worker and routes channel frames to them. Thread-safe. */
public final class ChannelHub {
  private final WorkerContext context;
  private final HistoryStore histories = new HistoryStore();
  private final Map<AttemptId, Endpoint> endpoints = new LinkedHashMap<>();

  /** Creates a hub without a lease. {@code timers} supplies only the clock and delayed actions. */
  public ChannelHub(ControlThread timers, PeerNetwork network, LogStorage storage) {
    context = new WorkerContext(timers, network, storage);
  }

  public Endpoint createEndpoint(AttemptId attempt, TaskEndpoint.Listener listener) {
    synchronized (context) {
      Endpoint endpoint = new Endpoint(context, attempt, listener);
      endpoints.put(attempt, endpoint);
      return endpoint;
    }
  }

  /** Ends the endpoint's calls, and drops all later frames from or to its attempt. */
  public void destroyEndpoint(Endpoint endpoint) {
    synchronized (context) {
      endpoints.remove(endpoint.getAttempt(), endpoint);
      endpoint.destroy();
    }
  }

  /** Allows delivering and serving messages until {@code expiryNanos}. */
  public void extendLease(long expiryNanos) {
    synchronized (context) {
      boolean hadLease = context.hasLease();
      context.setLeaseExpiry(expiryNanos);
      if (!hadLease) {
        List.copyOf(endpoints.values()).forEach(Endpoint::dispatchCalls);
      }
    }
  }

  /** Replaces the workers that are probed during a transfer, and that keep histories. */
  public void setPeers(List<WorkerAddress> peers) {
    synchronized (context) {
      context.peers = peers;
      context.historyUploads.chooseHolders();
    }
  }

  public void handlePull(PullOrigin origin, ChannelPull pull) {
    synchronized (context) {
      if (pull.hasHistory()) {
        handleHistory(origin, pull);
        return;
      }
      Endpoint sender = endpoints.get(pull.getSender());
      OutboundChannel channel =
          sender == null ? null : sender.getOutbox().findChannel(pull.getReceiver().getTask());
      if (channel != null) {
        channel.handlePull(origin, pull);
        requireNonNull(sender).getCutRecorder().reportIfCopied();
      } else if (!pull.getCancelled()) {
        // The attempt is not prepared yet or is gone. Keeping the pull would leak it if it is gone.
        origin.sendData(PullAnswers.createUnavailable(pull));
      }
    }
  }

  private void handleHistory(PullOrigin origin, ChannelPull pull) {
    if (pull.hasReceiver()) {
      origin.sendData(histories.answerRequest(pull));
    } else {
      histories.storeChunk(pull.getHistory());
    }
  }

  /**
   * Buffers the answer to a pull.
   *
   * @throws IllegalArgumentException if its records are malformed, in which case it has no effect
   */
  public void handleData(ChannelData data) {
    prepareData(data).run();
  }

  /** Checks the records as {@link #handleData} does, and returns the step that takes the lock. */
  public Runnable prepareData(ChannelData data) {
    int recordCount = LogFormat.countRecords(data.getRecords());
    return () -> bufferData(data, recordCount);
  }

  private void bufferData(ChannelData data, int recordCount) {
    synchronized (context) {
      Endpoint receiver = endpoints.get(data.getReceiver());
      if (receiver != null) {
        receiver.handleData(data, recordCount);
      } else if (!data.hasHistory() && data.getSender().getRun().isEmpty()) {
        context.probes.handleAnswer(data);
      }
    }
  }

  /** Repeats the pulls to {@code worker}, since they or their answers may have been lost. */
  public void handleConnected(WorkerAddress worker) {
    synchronized (context) {
      context.getPullers(worker).forEach(LogPuller::restartPull);
      context.historyUploads.handleConnected(worker);
    }
  }
}
