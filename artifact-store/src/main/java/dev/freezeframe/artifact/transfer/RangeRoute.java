package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.RangeRequest;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.List;
import java.util.stream.IntStream;

/** One connection on which the ranges of a blob can be requested. */
record RangeRoute(WorkerAddress worker, int connectionIndex, RangeRequest request) {
  private static final int MAX_CONNECTION_COUNT = 4;

  /** Returns the routes on further connections to the same worker. */
  List<RangeRoute> listParallelRoutes() {
    RangeRequest additional = request.toBuilder().setAdditional(true).build();
    return IntStream.range(1, MAX_CONNECTION_COUNT)
        .mapToObj(index -> new RangeRoute(worker, index, additional))
        .toList();
  }

  RangeRoute forwardThrough(WorkerAddress forwarder) {
    return new RangeRoute(forwarder, 0, request.toBuilder().setForwardTo(worker).build());
  }
}
