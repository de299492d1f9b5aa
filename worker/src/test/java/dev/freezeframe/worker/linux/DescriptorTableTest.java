package dev.freezeframe.worker.linux;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class DescriptorTableTest {
  @Test
  void tableCoversThousandsOfConnectionsUnlessTheLimitIsLower() throws IOException {
    long descriptorLimit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();

    DescriptorTable.reserveEntries();

    String status = Files.readString(Path.of("/proc/self/status"));
    long entryCount = Long.parseLong(status.replaceFirst("(?s).*FDSize:\\s*(\\d+).*", "$1"));
    assertThat(entryCount).isGreaterThanOrEqualTo(Math.min(8_192, descriptorLimit / 2));
  }
}
