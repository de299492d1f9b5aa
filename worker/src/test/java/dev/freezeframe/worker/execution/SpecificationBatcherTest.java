package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.SpecificationBatch;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import java.util.concurrent.SynchronousQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SpecificationBatcherTest {
  private static final AttemptId ATTEMPT = AttemptId.getDefaultInstance();

  @Test
  void combinesTheRequestsThatArriveDuringACall() throws Exception {
    var batchSizes = new SynchronousQueue<Integer>();
    var replies = new SynchronousQueue<SpecificationBatch>();
    var batcher =
        new SpecificationBatcher(
            request -> {
              batchSizes.put(request.getAttemptsCount());
              return replies.take();
            });
    var expected = AttemptSpecification.newBuilder().setCommand("third").build();

    var _ = batcher.requestSpecification(ATTEMPT);
    assertThat(batchSizes.take()).isOne();
    var second = batcher.requestSpecification(ATTEMPT);
    var third = batcher.requestSpecification(ATTEMPT);
    replies.put(SpecificationBatch.getDefaultInstance());
    assertThat(batchSizes.take()).isEqualTo(2);
    replies.put(SpecificationBatch.newBuilder().putSpecifications(1, expected).build());

    assertThat(second.get()).isEmpty();
    assertThat(third.get()).contains(expected);
  }

  @Test
  void reportsATimeoutButNotAnInternalError() throws Exception {
    var codes = new SynchronousQueue<RpcErrorCode>();
    var batcher =
        new SpecificationBatcher(
            _ -> {
              throw new RpcException(codes.take(), "failure");
            });

    var failed = batcher.requestSpecification(ATTEMPT);
    codes.put(RpcErrorCode.TIMEOUT);
    var unanswered = batcher.requestSpecification(ATTEMPT);
    codes.put(RpcErrorCode.INTERNAL);

    assertThatThrownBy(failed::get).hasCauseInstanceOf(RpcException.class);
    assertThat(unanswered.get()).isEmpty();
  }
}
