package dev.freezeframe.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.freezeframe.client.ClientException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Assertions on failed client calls. */
final class ClientFailures {
  private ClientFailures() {}

  /** Asserts that {@code call} fails with {@code expectedKind}, and returns the failure. */
  static ClientException catchFailure(ClientException.Kind expectedKind, ThrowingCallable call) {
    ClientException failure = catchThrowableOfType(ClientException.class, call);
    assertThat(failure).isNotNull();
    assertThat(failure.getKind()).as(failure.getMessage()).isEqualTo(expectedKind);
    return failure;
  }

  static void assertRefused(String expectedMessagePart, ThrowingCallable call) {
    assertThat(catchFailure(ClientException.Kind.REFUSED, call))
        .hasMessageContaining(expectedMessagePart);
  }
}
