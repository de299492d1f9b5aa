package dev.freezeframe.bazel;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.io.IOException;
import java.nio.file.FileSystemException;
import org.junit.jupiter.api.Test;

class StatusesTest {
  @Test
  void fullDiskIsAnExhaustedResource() {
    assertThat(Statuses.translateFailure(new IOException("No space left on device")).getCode())
        .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(
            Statuses.translateFailure(new FileSystemException("blob", null, "Disk quota exceeded"))
                .getCode())
        .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(Statuses.translateFailure(new IOException("Input/output error")).getCode())
        .isEqualTo(Status.Code.INTERNAL);
  }
}
