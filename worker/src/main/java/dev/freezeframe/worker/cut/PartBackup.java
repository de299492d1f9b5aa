package dev.freezeframe.worker.cut;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.BackupEntry;
import dev.freezeframe.protocol.BackupId;
import dev.freezeframe.worker.channel.endpoint.CutRecorder;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;

/** The backup of an attempt's counters and variables. An unchanged part only gets a new epoch. */
final class PartBackup extends Backup {
  private Optional<CutRecorder.RecordedPart> storedPart = Optional.empty();
  private Optional<CutRecorder.RecordedPart> writtenPart = Optional.empty();

  PartBackup(BackupId id, CutRecorder cuts) {
    super(id, cuts);
  }

  @Override
  boolean hasChanges() {
    if (isStored() && cuts.findRecordedPart().isEmpty()) {
      // Releases the variables of a cut that has ended.
      startAnew();
    }
    Optional<CutRecorder.RecordedPart> part = cuts.findPartToCopy();
    return part.isPresent() && !part.equals(storedPart);
  }

  @Override
  boolean isNeeded() {
    return cuts.findPartToCopy().isPresent();
  }

  @Override
  boolean writeChanges(OutputStream output) throws IOException {
    writtenPart = cuts.findPartToCopy();
    if (writtenPart.isPresent()) {
      CutRecorder.RecordedPart part = writtenPart.get();
      ByteString content = ByteString.EMPTY;
      if (storedPart.filter(stored -> stored.snapshot().equals(part.snapshot())).isEmpty()) {
        startAnew();
        content = part.snapshot().buildPart().toByteString();
      }
      writeEntry(
          BackupEntry.newBuilder().setEpoch(part.epoch().value()).setBacklogBytes(content.size()),
          content,
          output);
    }
    return false;
  }

  @Override
  void confirmChanges() {
    if (writtenPart.isPresent()) {
      storedPart = writtenPart;
      cuts.markPartCopied(writtenPart.get());
      writtenPart = Optional.empty();
    }
  }

  @Override
  void forgetChanges() {
    storedPart = Optional.empty();
    cuts.forgetPartCopy();
  }
}
