package dev.freezeframe.bazel;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import dev.freezeframe.bazel.wire.Operations.Operation;
import dev.freezeframe.bazel.wire.Reapi;
import dev.freezeframe.protocol.ActionLookupReply;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.RemoteResult;
import dev.freezeframe.protocol.TaskPlan;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The services Execution and ActionCache. Only executions on the cluster add to the cache. */
final class ExecutionService {
  /** Keeps the stream of a paused action alive for proxies, and for clients that time it. */
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(15);

  /** How long a client whose stream has broken can still fetch a response. */
  private static final Executor RESPONSE_EXPIRY =
      CompletableFuture.delayedExecutor(1, TimeUnit.MINUTES);

  private static final int STAGE_EXECUTING = 3;
  private static final int STAGE_COMPLETED = 4;

  private record Execution(
      String name,
      Session session,
      String invocationId,
      Reapi.Digest actionDigest,
      CompletableFuture<Reapi.ExecuteResponse> response) {}

  private final Map<String, Execution> executionsByName = new ConcurrentHashMap<>();

  void registerMethods(GrpcServices services) {
    services.addMethod(
        "GetActionResult",
        Reapi.GetActionResultRequest.parser(),
        ExecutionService::sendCachedResult);
    services.<Reapi.UpdateActionResultRequest, Reapi.ActionResult>addMethod(
        "UpdateActionResult",
        Reapi.UpdateActionResultRequest.parser(),
        _ -> {
          throw Status.PERMISSION_DENIED
              .withDescription("only actions that the cluster has executed are cached")
              .asRuntimeException();
        });
    services.addMethod("Execute", Reapi.ExecuteRequest.parser(), this::startExecution);
    services.addMethod(
        "WaitExecution", Reapi.WaitExecutionRequest.parser(), this::waitForExecution);
  }

  /** A client gives this call a deadline, so a paused run has a miss, and holds the execution. */
  private static void sendCachedResult(
      GrpcCall<Reapi.GetActionResultRequest, Reapi.ActionResult> call)
      throws IOException, InterruptedException {
    Reapi.GetActionResultRequest request = call.receiveRequest();
    ByteString key =
        ActionPlanner.computeDigestKey(
            request.getInstanceName(), WireDigests.parseDigest(request.getActionDigest()));
    Session session = call.getSession();
    try (Session.Lease lease =
        session.invocations().leaseInvocation(call.getMetadata().getToolInvocationId())) {
      ActionLookupReply reply =
          lease
              .invocation()
              .lookUpAction(List.of(key), ActionPlanner.formatNamePrefix(call.getMetadata()));
      if (!reply.hasResult()) {
        throw Status.NOT_FOUND.asRuntimeException();
      }
      call.sendResponse(deliverResult(reply.getResult(), session, lease.invocation()).getResult());
    }
  }

  private void startExecution(GrpcCall<Reapi.ExecuteRequest, Operation> call)
      throws InterruptedException {
    Reapi.ExecuteRequest request = call.receiveRequest();
    Digest actionDigest = WireDigests.parseDigest(request.getActionDigest());
    Execution execution =
        new Execution(
            "operations/" + UUID.randomUUID(),
            call.getSession(),
            call.getMetadata().getToolInvocationId(),
            request.getActionDigest(),
            new CompletableFuture<>());
    try (Session.Lease lease = leaseInvocation(execution)) {
      executionsByName.put(execution.name(), execution);
      Thread.startVirtualThread(
          () -> {
            Reapi.ExecuteResponse.Builder response = Reapi.ExecuteResponse.newBuilder();
            try {
              response =
                  executeAction(
                      request,
                      actionDigest,
                      call.getMetadata(),
                      execution.session(),
                      lease.invocation());
            } catch (MissingBlobsException e) {
              response.setStatus(Statuses.describeMissingInputs(e));
            } catch (IOException | InterruptedException | RuntimeException e) {
              response.setStatus(Statuses.toMessage(Statuses.translateFailure(e)));
            }
            execution.response().complete(response.build());
            RESPONSE_EXPIRY.execute(() -> executionsByName.remove(execution.name()));
          });
      followExecution(execution, call);
    }
  }

  private void waitForExecution(GrpcCall<Reapi.WaitExecutionRequest, Operation> call)
      throws InterruptedException {
    String name = call.receiveRequest().getName();
    Execution execution = executionsByName.get(name);
    if (execution == null || !execution.session().equals(call.getSession())) {
      throw Status.NOT_FOUND
          .withDescription("operation \"" + name + "\" is unknown")
          .asRuntimeException();
    }
    try (var _ = leaseInvocation(execution)) {
      followExecution(execution, call);
    }
  }

  private static Session.Lease leaseInvocation(Execution execution) {
    return execution.session().invocations().leaseInvocation(execution.invocationId());
  }

  private static void followExecution(Execution execution, GrpcCall<?, Operation> call)
      throws InterruptedException {
    while (!execution.response().isDone()) {
      call.sendResponse(describeOperation(execution, STAGE_EXECUTING).build());
      call.awaitCompletion(execution.response(), UPDATE_INTERVAL);
    }
    call.sendResponse(
        describeOperation(execution, STAGE_COMPLETED)
            .setDone(true)
            .setResponse(Any.pack(execution.response().join()))
            .build());
  }

  private static Operation.Builder describeOperation(Execution execution, int stage) {
    return Operation.newBuilder()
        .setName(execution.name())
        .setMetadata(
            Any.pack(
                Reapi.ExecuteOperationMetadata.newBuilder()
                    .setStage(stage)
                    .setActionDigest(execution.actionDigest())
                    .build()));
  }

  private static Reapi.ExecuteResponse.Builder executeAction(
      Reapi.ExecuteRequest request,
      Digest actionDigest,
      Reapi.RequestMetadata metadata,
      Session session,
      Invocation invocation)
      throws IOException, InterruptedException {
    BlobReader reader = session.reader();
    Reapi.Action action = reader.readMessage(actionDigest, Reapi.Action.parser(), "Action");
    ActionPlanner planner =
        new ActionPlanner(
            action,
            reader.readMessage(
                WireDigests.parseDigest(action.getCommandDigest()),
                Reapi.Command.parser(),
                "Command"));
    String namePrefix = ActionPlanner.formatNamePrefix(metadata);
    TaskPlan.Builder task = planner.planTask(namePrefix);
    List<ByteString> cacheKeys = planner.listCacheKeys(request.getInstanceName(), actionDigest);
    if (!request.getSkipCacheLookup() && !cacheKeys.isEmpty()) {
      ActionLookupReply reply = invocation.lookUpAction(cacheKeys, namePrefix);
      while (reply.hasPausedEpoch()) {
        invocation.awaitEpochAfter(reply.getPausedEpoch());
        reply = invocation.lookUpAction(cacheKeys, namePrefix);
      }
      if (reply.hasResult()) {
        return deliverResult(reply.getResult(), session, invocation).setCachedResult(true);
      }
    }
    InputTree inputs = new InputTree(WireDigests.parseDigest(action.getInputRootDigest()), reader);
    task.addAllSources(inputs.getRootEntries()).getRemoteActionBuilder().addAllCacheKeys(cacheKeys);
    return deliverResult(
        invocation.executeTask(task, inputs, session.uploader()), session, invocation);
  }

  private static Reapi.ExecuteResponse.Builder deliverResult(
      RemoteResult result, Session session, Invocation invocation) throws IOException {
    ResultTranslator translator = new ResultTranslator(result, session.reader(), session.spool());
    invocation.recordOutputs(result, translator.listFiles());
    return translator.createResponse(invocation.getRun());
  }
}
