package dev.freezeframe.worker.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.BackupEntry;
import dev.freezeframe.protocol.BackupId;
import dev.freezeframe.protocol.BackupIndexVersion1;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.worker.channel.endpoint.LogFormat;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupStoreTest {
  private static final long EPOCH = 2;

  @TempDir Path directory;
  private final FakeBackupHost host = new FakeBackupHost();
  private BackupStore store;
  private long ownerNonce = 1;
  private long fileId = 1;

  @BeforeEach
  void openStore() throws IOException {
    store = new BackupStore(directory, host);
  }

  @Test
  void keepsLargePartsAcrossARestartUntilTheyAreObsolete() throws Exception {
    for (int task = 0; task < 4; task++) {
      assertThat(storePart(task)).isTrue();
    }
    Files.writeString(directory.resolve("incomplete"), "x".repeat(100));

    openStore();
    store.deleteObsoleteFiles();
    assertThat(List.of(0, 1, 2, 3)).allMatch(this::isPartReadable);

    host.isObsolete = backup -> backup.getEpoch() == EPOCH;
    store.deleteObsoleteFiles();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void partIsServedForALaterEpochOnlyIfItsOwnerOrTheLeaderSaysSo() throws IOException {
    storePart(0);
    assertThat(store.findPart(createId(0, true), EPOCH + 1, EPOCH + 1)).isEmpty();
    assertThat(store.findPart(createId(0, true), EPOCH, EPOCH + 1).isPresent()).isTrue();

    upload(createEntry(0, true).setEpoch(EPOCH + 1), ByteString.EMPTY);
    openStore();

    assertThat(store.findPart(createId(0, true), EPOCH + 1, EPOCH + 1).isPresent()).isTrue();
  }

  @Test
  void backupOfAnotherIncarnationWithTheSameAttemptIdIsNotServed() throws IOException {
    storePart(0);
    ownerNonce++;

    assertThat(isPartReadable(0)).isFalse();
    assertThat(hasPart(0)).isFalse();
    storePart(0);
    assertThat(isPartReadable(0)).isTrue();
  }

  @Test
  void refusesABackupThatWouldTakeMostOfTheDisk() throws IOException {
    host.availableBytes = 20 << 20;

    assertThat(storePart(0)).isFalse();
    assertThat(
            upload(
                createMessageEntry(1, 1).setIsFirst(true).setBacklogBytes(3 << 20),
                createRecords(1, 1)))
        .isFalse();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void givesUpOnlyTheBackupsOfALiveOwnerWhenTheDiskIsNearlyFull() throws IOException {
    storePart(0);
    storePart(1);
    host.wasNearlyFull = true;

    assertThat(hasPart(0)).isFalse();
    assertThat(storePart(0)).isFalse();
    assertThat(isPartReadable(1)).isTrue();
  }

  @Test
  void corruptPartIsNotServedAndIsRequestedAgain() throws IOException {
    storePart(0);
    assertThat(hasPart(0)).isTrue();
    corruptFile(100_000);

    assertThat(isPartReadable(0)).isFalse();
    assertThat(hasPart(0)).isFalse();
  }

  /** The offsets are those of the format's name, an entry and its content. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 100_000})
  void corruptFileIsRequestedAgainAlthoughNobodyReadsIt(int fileOffset) throws IOException {
    storePart(0);
    store.verifyFiles(Long.MAX_VALUE);
    assertThat(hasPart(0)).isTrue();
    corruptFile(fileOffset);

    store.verifyFiles(Long.MAX_VALUE);

    assertThat(hasPart(0)).isFalse();
    fileId++;
    storePart(0);
    assertThat(hasPart(0)).isTrue();
    assertThat(isPartReadable(0)).isTrue();
  }

  @Test
  void messagesSurviveARepeatedAndAnInterruptedUpload() throws IOException {
    upload(createMessageEntry(1, 3).setIsFirst(true), createRecords(1, 3));
    upload(createMessageEntry(1, 4).setIsFirst(true), createRecords(1, 4));
    ByteString.Output interrupted = ByteString.newOutput();
    EntryFormat.writeEntry(createMessageEntry(5, 20_000), createRecords(5, 20_000), interrupted);
    assertThatThrownBy(
            () -> store.storeEntries(interrupted.toByteString().substring(0, 200_000).newInput()))
        .isInstanceOf(EOFException.class);
    assertThat(upload(createMessageEntry(5, 2), createRecords(5, 2))).isTrue();

    assertThat(readMessages(2, 9)).containsExactly(2, 3, 4, 5, 6);
    openStore();
    assertThat(readMessages(2, 9)).containsExactly(2, 3, 4, 5, 6);
    assertThatThrownBy(() -> readMessages(7, 1)).hasMessageContaining("no copy");
  }

  @Test
  void ownerStartsAnewAfterARestartOfTheHolder() throws IOException {
    upload(createMessageEntry(1, 3).setIsFirst(true), createRecords(1, 3));
    openStore();

    assertThat(upload(createMessageEntry(4, 1), createRecords(4, 1))).isFalse();
  }

  @Test
  void convertsTheFilesOfVersion1() throws IOException {
    var entry =
        BackupIndexVersion1.Entry.newBuilder()
            .setAttempt(createId(0, true).getAttempt())
            .setEpoch(EPOCH)
            .setOwnerNonce(ownerNonce);
    writeVersion1File("1-1", entry, createPart().toByteString());
    entry.addRangesBuilder().setReceiver(7).setFirstSequence(1).setMessageCount(2);
    entry.addRangesBuilder().setReceiver(1).setFirstSequence(5).setMessageCount(100_000);
    writeVersion1File("1-2", entry, createRecords(1, 2).concat(createRecords(5, 100_000)));

    openStore();
    openStore();

    assertThat(isPartReadable(0)).isTrue();
    assertThat(readMessages(5, 100_000)).isEqualTo(IntStream.range(5, 100_005).boxed().toList());
  }

  private void writeVersion1File(
      String name, BackupIndexVersion1.Entry.Builder entry, ByteString content) throws IOException {
    var index = BackupIndexVersion1.newBuilder().setEntry(entry).setContentBytes(content.size());
    for (int offset = 0; offset < content.size(); offset += 32 << 10) {
      index.addBlockChecksums(
          computeChecksum(
              content.substring(offset, Math.min(content.size(), offset + (32 << 10)))));
    }
    ByteString indexBytes = index.build().toByteString();
    try (var file = new DataOutputStream(Files.newOutputStream(directory.resolve(name)))) {
      content.concat(indexBytes).writeTo(file);
      file.writeInt(indexBytes.size());
      file.writeInt(computeChecksum(indexBytes));
      file.writeBytes("FFCUTB01");
    }
  }

  private static int computeChecksum(ByteString bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.toByteArray());
    return (int) checksum.getValue();
  }

  private void corruptFile(int fileOffset) throws IOException {
    try (Stream<Path> files = Files.list(directory);
        var file = new RandomAccessFile(files.findAny().orElseThrow().toFile(), "rw")) {
      file.seek(fileOffset);
      file.writeInt(0);
    }
  }

  private boolean isPartReadable(int task) {
    return store
        .findPart(createId(task, true), EPOCH, EPOCH)
        .filter(createPart()::equals)
        .isPresent();
  }

  /** Asks as the owner does. */
  private boolean hasPart(int task) throws IOException {
    return upload(createEntry(task, true).setEpoch(EPOCH), ByteString.EMPTY);
  }

  private boolean storePart(int task) throws IOException {
    ByteString content = createPart().toByteString();
    return upload(
        createEntry(task, true).setEpoch(EPOCH).setIsFirst(true).setBacklogBytes(content.size()),
        content);
  }

  /** Returns whether the store has accepted the entry. */
  private boolean upload(BackupEntry.Builder entry, ByteString content) throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    EntryFormat.writeEntry(entry, content, bytes);
    return store.storeEntries(bytes.toByteString().newInput()).getRejectedFileIdsCount() == 0;
  }

  private List<Integer> readMessages(int firstSequence, int messageCount) throws IOException {
    var bytes = new ByteArrayOutputStream();
    LogRange range =
        LogRange.newBuilder()
            .setReceiver(1)
            .setFirstSequence(firstSequence)
            .setMessageCount(messageCount)
            .build();
    store.copyPayloads(createId(0, false), range, new DataOutputStream(bytes));
    List<Integer> payloads = new ArrayList<>();
    for (ByteBuffer buffer = ByteBuffer.wrap(bytes.toByteArray()); buffer.hasRemaining(); ) {
      assertThat(buffer.getInt()).isEqualTo(Integer.BYTES);
      payloads.add(buffer.getInt());
    }
    return payloads;
  }

  private BackupEntry.Builder createMessageEntry(int firstSequence, int messageCount) {
    return createEntry(0, false)
        .setReceiver(1)
        .setFirstSequence(firstSequence)
        .setMessageCount(messageCount);
  }

  private BackupEntry.Builder createEntry(int task, boolean isPart) {
    return BackupEntry.newBuilder().setBackup(createId(task, isPart)).setFileId(fileId);
  }

  private BackupId createId(int task, boolean isPart) {
    return BackupId.newBuilder()
        .setAttempt(Identifiers.createAttemptId("r-1", task, 1))
        .setOwnerNonce(ownerNonce)
        .setIsPart(isPart)
        .build();
  }

  /** Each payload is its sequence number. */
  private static ByteString createRecords(int firstSequence, int messageCount) {
    ByteBuffer records =
        ByteBuffer.allocate(messageCount * (LogFormat.RECORD_HEADER_BYTES + Integer.BYTES));
    for (int index = 0; index < messageCount; index++) {
      records.putInt(Integer.BYTES).putLong(1).putInt(firstSequence + index);
    }
    return ByteString.copyFrom(records.flip());
  }

  private static CutPart createPart() {
    CutPart.Builder part = CutPart.newBuilder();
    part.getEndpointBuilder().putVariables("symbols", "1".repeat(3 << 20));
    return part.build();
  }
}
