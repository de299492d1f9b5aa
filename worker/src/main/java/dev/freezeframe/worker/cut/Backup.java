package dev.freezeframe.worker.cut;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.BackupEntry;
import dev.freezeframe.protocol.BackupId;
import dev.freezeframe.protocol.BackupReceipt;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.worker.channel.endpoint.CutRecorder;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The owner's side of one backup file: which peer has it, and what that peer lacks. Confined to the
 * uploader's thread.
 */
abstract sealed class Backup permits PartBackup, MessageBackup {
  /** How often a holder is asked whether it still has a file that does not change. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private static final Duration REFUSAL_DELAY = Duration.ofSeconds(2);

  final CutRecorder cuts;
  private final BackupId id;
  private Optional<WorkerAddress> holder = Optional.empty();
  private long fileId = createFileId();
  private boolean isStored;
  private boolean hasWrittenEntry;
  private long nextCheckNanos;
  private long nextUploadNanos = System.nanoTime();

  Backup(BackupId id, CutRecorder cuts) {
    this.id = id;
    this.cuts = cuts;
  }

  /** Returns whether the holder lacks something. */
  abstract boolean hasChanges();

  /** Returns whether a cut needs the file that the holder has. */
  abstract boolean isNeeded();

  /** Writes the next changes, and returns whether more are waiting. */
  abstract boolean writeChanges(OutputStream output) throws IOException;

  /** Records that the holder has what {@link #writeChanges} has last written. */
  abstract void confirmChanges();

  /** Records that no peer has anything. */
  abstract void forgetChanges();

  /** Returns the holder if it has to be sent something. It is kept while it is among the peers. */
  final Optional<WorkerAddress> findDueHolder(List<WorkerAddress> peers) {
    if (holder.filter(peers::contains).isEmpty()) {
      changeHolder(peers.stream().findFirst());
    }
    long nowNanos = System.nanoTime();
    return holder.filter(
        _ ->
            nowNanos - nextUploadNanos >= 0
                && (hasChanges() || (isStored && nowNanos - nextCheckNanos >= 0 && isNeeded())));
  }

  /** Applies the holder's answer to the entries that have just been written. */
  final void completeUpload(BackupReceipt result, List<WorkerAddress> peers) {
    if (!result.getRejectedFileIdsList().contains(fileId)) {
      isStored |= hasWrittenEntry;
      nextCheckNanos = System.nanoTime() + CHECK_INTERVAL.toNanos();
      confirmChanges();
    } else if (isStored) {
      startAnew();
    } else {
      startAnew();
      failOver(peers);
      nextUploadNanos = System.nanoTime() + REFUSAL_DELAY.toNanos();
    }
    hasWrittenEntry = false;
    cuts.setPeerSilent(false);
  }

  /** Records that the holder has not answered the entries that have just been written. */
  final void failUpload(List<WorkerAddress> peers) {
    hasWrittenEntry = false;
    cuts.setPeerSilent(true);
    failOver(peers);
  }

  /** Moves to the peer after the holder, if there is another. */
  private void failOver(List<WorkerAddress> peers) {
    changeHolder(holder.map(current -> peers.get((peers.indexOf(current) + 1) % peers.size())));
  }

  final boolean isStored() {
    return isStored;
  }

  /** Makes the next entry begin a new file. */
  final void startAnew() {
    if (isStored) {
      forgetChanges();
    }
    isStored = false;
    fileId = createFileId();
  }

  final void writeEntry(BackupEntry.Builder entry, ByteString content, OutputStream output)
      throws IOException {
    hasWrittenEntry = true;
    EntryFormat.writeEntry(
        entry.setBackup(id).setFileId(fileId).setIsFirst(!isStored), content, output);
  }

  private void changeHolder(Optional<WorkerAddress> next) {
    if (!next.equals(holder)) {
      holder = next;
      startAnew();
    }
  }

  private static long createFileId() {
    return ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  }
}
