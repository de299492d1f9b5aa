package dev.freezeframe.coordinator.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Presents a {@link SegmentedLog} to SOFAJRaft, which expects result codes instead of exceptions.
 */
final class LogStorageAdapter implements LogStorage {
  private final StallDetector stallDetector = new StallDetector();
  private final SegmentedLog log;
  private final Consumer<Throwable> failureHandler;

  /** The process halts only some time after a failure, and no write may succeed until then. */
  private volatile boolean hasFailed;

  LogStorageAdapter(SegmentedLog log, Consumer<Throwable> failureHandler) {
    this.log = log;
    this.failureHandler = failureHandler;
  }

  boolean hasStalledRead() {
    return stallDetector.hasStalledOperation();
  }

  @Override
  public boolean init(LogStorageOptions options) {
    for (LogEntry entry : log.getConfigurationEntries()) {
      List<PeerId> oldPeers = Objects.requireNonNullElse(entry.getOldPeers(), List.of());
      options
          .getConfigurationManager()
          .add(
              new ConfigurationEntry(
                  entry.getId(), new Configuration(entry.getPeers()), new Configuration(oldPeers)));
    }
    return true;
  }

  @Override
  public void shutdown() {
    // The log outlives the Raft node: ReplicaStorage closes it.
  }

  @Override
  public long getFirstLogIndex() {
    return log.getFirstIndex();
  }

  @Override
  public long getLastLogIndex() {
    return log.getLastIndex();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    stallDetector.startOperation();
    try {
      return log.readEntry(index).orElse(null);
    } catch (IOException e) {
      failureHandler.accept(e);
      throw new UncheckedIOException(e);
    } finally {
      stallDetector.finishOperation();
    }
  }

  @Override
  @SuppressWarnings("deprecation") // The interface still requires this method.
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    return tryWrite(() -> log.appendEntries(entries)) ? entries.size() : 0;
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    return tryWrite(() -> log.truncatePrefix(firstIndexKept));
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    return tryWrite(() -> log.truncateSuffix(lastIndexKept));
  }

  @Override
  public boolean reset(long nextLogIndex) {
    return tryWrite(() -> log.resetTo(nextLogIndex));
  }

  private boolean tryWrite(LogWrite write) {
    if (hasFailed) {
      return false;
    }
    try {
      write.run();
      return true;
    } catch (IOException e) {
      hasFailed = true;
      failureHandler.accept(new IOException("cannot write the Raft log: " + e.getMessage(), e));
      return false;
    }
  }

  private interface LogWrite {
    void run() throws IOException;
  }
}
