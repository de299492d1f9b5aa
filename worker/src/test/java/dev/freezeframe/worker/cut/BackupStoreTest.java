package dev.freezeframe.worker.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.CutBackup;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.PartBackup;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  @BeforeEach
  void openStore() throws IOException {
    store = new BackupStore(directory, host);
  }

  @Test
  void keepsLargePartsAcrossARestartUntilTheirEpochEnds() throws Exception {
    List<CutPart> parts = IntStream.range(0, 4).mapToObj(BackupStoreTest::createPart).toList();
    for (CutPart part : parts) {
      storePart(part);
    }
    Files.writeString(directory.resolve("incomplete"), "x".repeat(100));

    openStore();
    host.setEpoch("r-1", EPOCH);
    store.deleteObsoleteFiles();

    assertThat(parts).allMatch(this::isReadable);
    host.setEpoch("r-1", EPOCH + 1);
    store.deleteObsoleteFiles();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void backupOfAnotherIncarnationWithTheSameAttemptIdIsReplacedAndNotServed() throws IOException {
    storePart(createPart(0));
    CutPart reused = createPart(0).toBuilder().clearEndpoint().build();

    ownerNonce++;

    assertThat(isReadable(createPart(0))).isFalse();
    assertThat(store.findMissingEntries(describePart(reused)).getEntriesList()).hasSize(1);
    storePart(reused);
    assertThat(isReadable(reused)).isTrue();
  }

  @Test
  void backupThatNamesNoOwnerIsServed() throws IOException {
    ownerNonce = 0;
    storePart(createPart(0));

    openStore();
    ownerNonce = 1;

    assertThat(isReadable(createPart(0))).isTrue();
  }

  @Test
  void deletesTheBackupsOfAnEndedRun() throws Exception {
    storePart(createPart(0));

    store.deleteObsoleteFiles();

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void refusesABackupThatWouldTakeMostOfTheDisk() {
    host.availableBytes = 20 << 20;

    assertThatThrownBy(() -> storePart(createPart(0))).hasMessageContaining("no disk space");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void givesUpOnlyTheBackupsOfALiveOwnerWhenTheDiskIsNearlyFull() throws IOException {
    CutPart ofLiveOwner = createPart(0);
    CutPart ofDeadOwner = createPart(1);
    storePart(ofLiveOwner);
    storePart(ofDeadOwner);

    host.wasNearlyFull = true;

    assertThat(store.findMissingEntries(describePart(ofLiveOwner)).getEntriesList()).hasSize(1);
    assertThatThrownBy(() -> storePart(ofLiveOwner)).hasMessageContaining("no disk space");
    assertThat(isReadable(ofDeadOwner)).isTrue();
  }

  @Test
  void corruptPartIsNotServedAndIsRequestedAgain() throws IOException {
    CutPart part = createPart(0);
    storePart(part);
    assertThat(store.findMissingEntries(describePart(part)).getEntriesList()).isEmpty();
    try (Stream<Path> files = Files.list(directory);
        var file = new RandomAccessFile(files.findAny().orElseThrow().toFile(), "rw")) {
      file.seek(100_000);
      file.write('y');
    }

    assertThat(store.findPart(part.getAttempt(), EPOCH, ownerNonce).isPresent()).isFalse();
    assertThat(store.findMissingEntries(describePart(part)).getEntriesList()).hasSize(1);
  }

  /** A negative offset counts from the end, where the index is. */
  @ParameterizedTest
  @ValueSource(ints = {100_000, -20})
  void corruptFileIsRequestedAgainAlthoughNobodyReadsIt(int fileOffset) throws IOException {
    CutPart part = createPart(0);
    storePart(part);
    store.verifyFiles(Long.MAX_VALUE);
    assertThat(store.findMissingEntries(describePart(part)).getEntriesList()).isEmpty();
    try (Stream<Path> files = Files.list(directory);
        var file = new RandomAccessFile(files.findAny().orElseThrow().toFile(), "rw")) {
      file.seek(Math.floorMod(fileOffset, file.length()));
      file.writeInt(0);
    }

    store.verifyFiles(Long.MAX_VALUE);

    assertThat(store.findMissingEntries(describePart(part)).getEntriesList()).hasSize(1);
    storePart(part);
    assertThat(store.findMissingEntries(describePart(part)).getEntriesList()).isEmpty();
    assertThat(isReadable(part)).isTrue();
  }

  private boolean isReadable(CutPart part) {
    return store.findPart(part.getAttempt(), EPOCH, ownerNonce).filter(part::equals).isPresent();
  }

  private void storePart(CutPart part) throws IOException {
    store.storeEntries(describePart(part), part.toByteString().newInput());
  }

  private CutBackup describePart(CutPart part) {
    return CutBackup.newBuilder()
        .addEntries(
            PartBackup.newBuilder()
                .setAttempt(part.getAttempt())
                .setEpoch(EPOCH)
                .setOwnerNonce(ownerNonce)
                .setMaxBytes(part.getSerializedSize()))
        .build();
  }

  private static CutPart createPart(int task) {
    CutPart.Builder part =
        CutPart.newBuilder()
            .setAttempt(Identifiers.createAttemptId("r-1", task, 1))
            .setEpoch(EPOCH);
    part.getEndpointBuilder().putVariables("symbols", "1".repeat(3 << 20));
    return part.build();
  }
}
