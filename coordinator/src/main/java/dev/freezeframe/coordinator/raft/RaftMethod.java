package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.Message;
import dev.freezeframe.protocol.RaftFrame;
import dev.freezeframe.protocol.ReplicaStatus;
import dev.freezeframe.protocol.ReplicaStatusRequest;
import java.io.IOException;
import java.util.List;

/**
 * The message types of one call between replicas. SOFAJRaft's forwarded read is absent on purpose:
 * a read must fail on a replica that does not lead.
 */
record RaftMethod(RaftFrame.Method id, Message requestPrototype, Message responsePrototype) {
  private static final List<RaftMethod> METHODS =
      List.of(
          new RaftMethod(
              RaftFrame.Method.APPEND_ENTRIES,
              AppendEntriesRequest.getDefaultInstance(),
              AppendEntriesResponse.getDefaultInstance()),
          new RaftMethod(
              RaftFrame.Method.REQUEST_VOTE,
              RequestVoteRequest.getDefaultInstance(),
              RequestVoteResponse.getDefaultInstance()),
          new RaftMethod(
              RaftFrame.Method.TIMEOUT_NOW,
              TimeoutNowRequest.getDefaultInstance(),
              TimeoutNowResponse.getDefaultInstance()),
          new RaftMethod(
              RaftFrame.Method.INSTALL_SNAPSHOT,
              InstallSnapshotRequest.getDefaultInstance(),
              InstallSnapshotResponse.getDefaultInstance()),
          new RaftMethod(
              RaftFrame.Method.GET_FILE,
              GetFileRequest.getDefaultInstance(),
              GetFileResponse.getDefaultInstance()),
          new RaftMethod(
              RaftFrame.Method.GET_STATUS,
              ReplicaStatusRequest.getDefaultInstance(),
              ReplicaStatus.getDefaultInstance()));

  static RaftFrame encodeRequest(long callId, Message request) throws IOException {
    for (RaftMethod method : METHODS) {
      if (method.requestPrototype.getClass().isInstance(request)) {
        return RaftFrame.newBuilder()
            .setCallId(callId)
            .setMethod(method.id)
            .setBody(request.toByteString())
            .build();
      }
    }
    throw new IOException(request.getClass().getSimpleName() + " is not sent between replicas");
  }

  static RaftFrame encodeResponse(long callId, RaftFrame.Method method, Message response) {
    return RaftFrame.newBuilder()
        .setCallId(callId)
        .setMethod(method)
        .setFailed(response instanceof ErrorResponse)
        .setBody(response.toByteString())
        .build();
  }

  static Message decodeRequest(RaftFrame frame) throws IOException {
    return findMethod(frame).requestPrototype.getParserForType().parseFrom(frame.getBody());
  }

  static Message decodeResponse(RaftFrame frame) throws IOException {
    Message prototype =
        frame.getFailed()
            ? ErrorResponse.getDefaultInstance()
            : findMethod(frame).responsePrototype;
    return prototype.getParserForType().parseFrom(frame.getBody());
  }

  private static RaftMethod findMethod(RaftFrame frame) throws IOException {
    for (RaftMethod method : METHODS) {
      if (method.id == frame.getMethod()) {
        return method;
      }
    }
    throw new IOException("unknown Raft method " + frame.getMethodValue());
  }
}
