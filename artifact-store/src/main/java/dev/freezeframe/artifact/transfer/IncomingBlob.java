package dev.freezeframe.artifact.transfer;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.PendingFile;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A blob that is being fetched. Other fetches wait for it, and other workers can read it as it
 * grows.
 */
final class IncomingBlob {
  /** Also breaks a cycle of workers that were redirected to each other. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);

  private Optional<PendingFile> partialFile = Optional.empty();
  private long receivedBytes;
  private boolean ended;

  /** Readers can open {@code file} from now on. */
  synchronized void startWriting(PendingFile file) {
    partialFile = Optional.of(file);
    notifyAll();
  }

  /** Returns the MAC that the upstream worker has sent, so that no reader needs SHA-256. */
  synchronized ByteString getMac() {
    return partialFile.map(PendingFile::getExpectedMac).orElse(ByteString.EMPTY);
  }

  /** Extends the prefix of the file that has been written. */
  synchronized void addBytes(long byteCount) {
    receivedBytes += byteCount;
    notifyAll();
  }

  /** Ends the fetch, after the blob has been installed or the transfer has failed. */
  synchronized void markEnded() {
    ended = true;
    notifyAll();
  }

  synchronized void awaitEnd() throws InterruptedException {
    while (!ended) {
      wait();
    }
  }

  synchronized void awaitEnd(Duration timeout) throws InterruptedException {
    waitUntil(() -> ended, timeout);
  }

  /**
   * Waits for the transfer to start and opens its file. Empty if it has ended or does not start.
   */
  synchronized Optional<FileChannel> openPartialFile() throws IOException, InterruptedException {
    waitUntil(() -> partialFile.isPresent() || ended, START_TIMEOUT);
    try {
      return partialFile.isEmpty()
          ? Optional.empty()
          : Optional.of(FileChannel.open(partialFile.get().getFile().path()));
    } catch (NoSuchFileException _) {
      awaitEnd();
      return Optional.empty();
    }
  }

  /** Copies {@code sizeBytes} from the result of {@link #openPartialFile} as they arrive. */
  void copyAsReceived(FileChannel file, long sizeBytes, ChunkedOutputStream output)
      throws IOException, InterruptedException {
    for (long copiedBytes = 0; copiedBytes < sizeBytes; ) {
      output.flush();
      long availableBytes = awaitMoreThan(copiedBytes);
      output.copyFrom(file, copiedBytes, availableBytes - copiedBytes);
      copiedBytes = availableBytes;
    }
  }

  /** Returns the length of the prefix that has been written, once it exceeds {@code sizeBytes}. */
  synchronized long awaitMoreThan(long sizeBytes) throws RpcException, InterruptedException {
    while (receivedBytes <= sizeBytes) {
      if (ended) {
        throw new RpcException(
            RpcErrorCode.UNAVAILABLE, "the upstream transfer of the blob failed");
      }
      wait();
    }
    return receivedBytes;
  }

  private synchronized void waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean() && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }
}
