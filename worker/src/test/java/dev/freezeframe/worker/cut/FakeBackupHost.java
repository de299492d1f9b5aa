package dev.freezeframe.worker.cut;

import dev.freezeframe.protocol.RunEpochs;

/** A disk and a leader whose answers a test sets. */
public final class FakeBackupHost implements BackupHost {
  volatile long availableBytes = 1L << 40;
  volatile boolean wasNearlyFull;
  volatile RunEpochs runEpochs = RunEpochs.getDefaultInstance();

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
  public RunEpochs fetchRunEpochs() {
    return runEpochs;
  }

  public void setAvailableBytes(long byteCount) {
    availableBytes = byteCount;
  }

  public void setEpoch(String run, long epoch) {
    runEpochs = RunEpochs.newBuilder().putEpochs(run, epoch).build();
  }
}
