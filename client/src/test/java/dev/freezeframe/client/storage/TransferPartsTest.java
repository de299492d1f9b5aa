package dev.freezeframe.client.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.FileEntry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TransferPartsTest {
  @Test
  void finishedPartIsRenewedWhileAnotherIsInProgress() throws InterruptedException {
    CompletableFuture<String> renewed =
        new CompletableFuture<String>().orTimeout(2, TimeUnit.MINUTES);
    List<FileEntry> files =
        Stream.of("fast", "slow")
            .map(path -> FileEntry.newBuilder().setPath(path).build())
            .toList();

    List<String> results =
        TransferParts.transferInParts(
            files,
            part -> part.getFirst().getPath().equals("fast") ? "fast" : "after " + renewed.join(),
            renewed::complete,
            Duration.ofMillis(1));

    assertThat(results).containsExactly("fast", "after fast");
  }
}
