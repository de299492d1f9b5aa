package dev.freezeframe.transport.rpc;

import com.google.protobuf.Empty;
import dev.freezeframe.protocol.WorkerMetrics;
import dev.freezeframe.transport.NodeRole;

/** The method with which the leader exports the metrics of workers, which serve no HTTP. */
public final class MetricsMethods {
  public static final RpcMethod<Empty, WorkerMetrics> READ_METRICS =
      RpcMethod.of("metrics.read", Empty.parser(), WorkerMetrics.parser(), NodeRole.COORDINATOR);

  private MetricsMethods() {}
}
