package dev.freezeframe.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

final class CertificateAuthorityTest {
  @Test
  void certificateIsValidOnAMachineWhoseClockHasBeenReset() throws Exception {
    assertThat(CertificateAuthority.create("cluster").getCertificate().getNotBefore().toInstant())
        .isBeforeOrEqualTo(Instant.EPOCH);
  }
}
