package dev.freezeframe.worker.execution;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.SpecificationBatch;
import dev.freezeframe.protocol.SpecificationBatchRequest;
import dev.freezeframe.transport.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Combines the requests for specifications that arrive during one call into the next. Thread-safe.
 */
public final class SpecificationBatcher {
  /** Calls the leader. */
  public interface BatchSource {
    SpecificationBatch fetchBatch(SpecificationBatchRequest request)
        throws RpcException, InterruptedException;
  }

  private record Request(
      AttemptId attempt, CompletableFuture<Optional<AttemptSpecification>> result) {}

  private final BatchSource source;
  private final List<Request> pendingRequests = new ArrayList<>();
  private final CoalescedThread thread = new CoalescedThread(this::answerRequests);

  public SpecificationBatcher(BatchSource source) {
    this.source = source;
  }

  /** The result is empty if the specification has to be requested alone. */
  public synchronized Future<Optional<AttemptSpecification>> requestSpecification(
      AttemptId attempt) {
    var request = new Request(attempt, new CompletableFuture<>());
    pendingRequests.add(request);
    thread.requestExecution();
    return request.result();
  }

  private void answerRequests() {
    List<Request> batch = takeBatch();
    if (batch.isEmpty()) {
      return;
    }
    try {
      Map<Integer, AttemptSpecification> specifications = fetchSpecifications(batch);
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).result().complete(Optional.ofNullable(specifications.get(index)));
      }
    } catch (RpcException | InterruptedException | RuntimeException e) {
      batch.forEach(request -> request.result().completeExceptionally(e));
    }
  }

  private synchronized List<Request> takeBatch() {
    List<Request> batch = List.copyOf(pendingRequests);
    pendingRequests.clear();

    return batch;
  }

  private Map<Integer, AttemptSpecification> fetchSpecifications(List<Request> batch)
      throws RpcException, InterruptedException {
    SpecificationBatchRequest.Builder request = SpecificationBatchRequest.newBuilder();
    batch.forEach(member -> request.addAttempts(member.attempt()));
    try {
      return source.fetchBatch(request.build()).getSpecificationsMap();
    } catch (RpcException e) {
      return switch (e.getCode()) {
        case UNAVAILABLE, TIMEOUT, CANCELLED, NOT_LEADER -> throw e;
        // The failure may concern only one of the attempts.
        default -> Map.of();
      };
    }
  }
}
