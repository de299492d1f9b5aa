package dev.freezeframe.transport.rpc;

import com.google.protobuf.Empty;
import dev.freezeframe.protocol.UsageReply;
import dev.freezeframe.protocol.UsageRequest;
import dev.freezeframe.protocol.WorkerMetrics;
import dev.freezeframe.transport.NodeRole;

/** The methods with which the leader reads the metrics of workers, which serve no HTTP. */
public final class MetricsMethods {
  public static final RpcMethod<Empty, WorkerMetrics> READ_METRICS =
      RpcMethod.of("metrics.read", Empty.parser(), WorkerMetrics.parser(), NodeRole.COORDINATOR);

  public static final RpcMethod<UsageRequest, UsageReply> READ_USAGE =
      RpcMethod.of(
          "metrics.readUsage", UsageRequest.parser(), UsageReply.parser(), NodeRole.COORDINATOR);

  private MetricsMethods() {}
}
