package dev.freezeframe.worker.cut;

import dev.freezeframe.protocol.StoredBackups;
import java.io.IOException;

/** What the holder of cut backups needs from the rest of its worker. */
public interface BackupHost {
  long getIncarnationNonce();

  /** Returns the disk space that is free or can be freed. */
  long getAvailableBytes();

  /** Returns whether the disk was nearly full after a value of {@link System#nanoTime}. */
  boolean wasNearlyFullSince(long startNanos);

  /** Asks the leader which of {@code stored} no cut can need any more. */
  StoredBackups findObsoleteBackups(StoredBackups stored) throws IOException, InterruptedException;
}
