package dev.freezeframe.worker.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(40)
class ReadLeaseTest {
  private static final int O_TRUNC = 0x200;

  private Path file;

  @BeforeEach
  void createFile(@TempDir Path directory) throws IOException {
    file = Files.writeString(directory.resolve("file"), "old");
  }

  @Test
  void aWriterBreaksTheLeaseAndWaitsUntilItIsClosed() throws Exception {
    FutureTask<Path> writer = new FutureTask<>(() -> Files.writeString(file, "new"));
    try (ReadLease lease = acquireLease()) {
      Thread.ofPlatform().start(writer);
      while (!lease.isBroken()) {
        Thread.sleep(1);
      }

      assertThat(writer).isNotDone();
      assertThat(Files.size(file)).isEqualTo(3);
    }

    assertThat(writer.get()).hasContent("new");
  }

  @Test
  void readersAndUnlinkingLeaveTheLeaseIntact() throws Exception {
    try (ReadLease lease = acquireLease()) {
      assertThat(file).hasContent("old");
      Files.delete(file);

      assertThat(lease.getProcPath()).hasContent("old");
      assertThat(lease.isBroken()).isFalse();
    }
  }

  @Test
  void aTruncationThatBypassesTheLeaseIsNoticed() throws Exception {
    try (ReadLease lease = acquireLease();
        Arena arena = Arena.ofConfined()) {
      long path = arena.allocateFrom(file.toString()).address();
      new Descriptor(SystemCall.OPENAT.invoke(Descriptor.AT_FDCWD, path, O_TRUNC)).close();

      assertThat(lease.isBroken()).isTrue();
    }
  }

  @Test
  void aFileThatIsOpenForWritingGetsNoLease() throws IOException {
    try (OutputStream _ = Files.newOutputStream(file)) {
      assertThat(ReadLease.tryAcquire(file)).isEmpty();
    }
  }

  /**
   * A child that another test starts can briefly hold a copy of the descriptor that wrote the file.
   */
  private ReadLease acquireLease() throws IOException, InterruptedException {
    while (true) {
      ReadLease lease = ReadLease.tryAcquire(file).orElse(null);
      if (lease != null) {
        return lease;
      }
      Thread.sleep(1);
    }
  }
}
