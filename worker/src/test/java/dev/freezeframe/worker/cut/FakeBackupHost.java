package dev.freezeframe.worker.cut;

import dev.freezeframe.protocol.StoredBackups;
import java.util.function.Predicate;

/** A disk and a leader whose answers a test sets. */
public final class FakeBackupHost implements BackupHost {
  volatile long availableBytes = 1L << 40;
  volatile boolean wasNearlyFull;
  volatile Predicate<StoredBackups.Backup> isObsolete = _ -> false;

  @Override
  public long getIncarnationNonce() {
    return 1;
  }

  @Override
  public long getAvailableBytes() {
    return availableBytes;
  }

  @Override
  public boolean wasNearlyFullSince(long startNanos) {
    return wasNearlyFull;
  }

  @Override
  public StoredBackups findObsoleteBackups(StoredBackups stored) {
    return StoredBackups.newBuilder()
        .addAllBackups(stored.getBackupsList().stream().filter(isObsolete).toList())
        .build();
  }

  public void setAvailableBytes(long byteCount) {
    availableBytes = byteCount;
  }
}
