package dev.freezeframe.worker.cut;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.BackupEntry;
import dev.freezeframe.protocol.BackupId;
import dev.freezeframe.worker.channel.endpoint.CutRecorder;
import dev.freezeframe.worker.channel.endpoint.LogChunk;
import dev.freezeframe.worker.channel.log.LogFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The backup of the messages that an attempt has sent, which grows with its logs. */
final class MessageBackup extends Backup {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageBackup.class);

  /** Lets the other attempts take their turns. */
  private static final int BYTES_PER_UPLOAD = 4 << 20;

  private final AttemptId attempt;
  private final LogFiles logs;
  private final List<LogChunk.Range> writtenRanges = new ArrayList<>();

  MessageBackup(BackupId id, CutRecorder cuts, LogFiles logs) {
    super(id, cuts);
    this.attempt = id.getAttempt();
    this.logs = logs;
  }

  @Override
  boolean hasChanges() {
    return cuts.computeBacklogBytes() > 0;
  }

  @Override
  boolean isNeeded() {
    return true;
  }

  @Override
  boolean writeChanges(OutputStream output) throws IOException {
    writtenRanges.clear();
    long backlogBytes = cuts.computeBacklogBytes();
    for (LogChunk chunk : cuts.listNextChunks(BYTES_PER_UPLOAD)) {
      Optional<ByteString> records = tryReadChunk(chunk);
      if (records.isPresent()) {
        LogChunk.Range range = chunk.range();
        writeEntry(
            BackupEntry.newBuilder()
                .setReceiver(range.receiver())
                .setFirstSequence(range.start().messageCount() + 1)
                .setMessageCount(range.end().messageCount() - range.start().messageCount())
                .setBacklogBytes(Math.max(backlogBytes, range.getSizeBytes())),
            records.get(),
            output);
        writtenRanges.add(range);
        backlogBytes -= range.getSizeBytes();
      }
    }
    if (writtenRanges.isEmpty() && isStored()) {
      writeEntry(BackupEntry.newBuilder(), ByteString.EMPTY, output);
    }
    return !writtenRanges.isEmpty() && backlogBytes > 0;
  }

  @Override
  void confirmChanges() {
    cuts.markMessagesCopied(writtenRanges);
  }

  @Override
  void forgetChanges() {
    cuts.forgetMessageCopies();
  }

  /** The log may have been deleted with its attempt. A corrupt one stays uncopied. */
  private Optional<ByteString> tryReadChunk(LogChunk chunk) {
    try {
      return Optional.of(logs.readChunk(attempt, chunk));
    } catch (IOException e) {
      LOGGER.debug("cannot read a channel log for its backup: {}", e.toString());
      return Optional.empty();
    }
  }
}
