package dev.freezeframe.ninja.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.client.storage.CredentialFilter;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.ninja.state.RestrictedOutputs;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.HashedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a directory is divided into blobs. */
class RootScannerTest {
  private static final int FILE_COUNT = 2_000;

  @TempDir Path root;

  private final Random random = new Random(1);
  private final BuildState.Builder state = BuildState.newBuilder();
  private ScannedBlobs blobs = new ScannedBlobs();
  private Instant commandStartTime = Instant.now().plus(Duration.ofDays(1));

  @BeforeEach
  void writeFiles() throws IOException {
    for (int index = 0; index < FILE_COUNT; index++) {
      writeFile("d" + index % 100 + "/f" + index, random.nextInt(8_000));
    }
  }

  @Test
  void smallFilesAndDirectoriesShareFewBlobs() throws IOException {
    assertThat(scanBlobs()).hasSizeLessThan(FILE_COUNT / 20);
  }

  @Test
  void newFileLeavesMostPacksUnchanged() throws IOException {
    Set<Digest> earlier = scanBlobs();
    writeFile("d0/added", 1_000);

    Set<Digest> added = scanBlobs();
    added.removeAll(earlier);

    assertThat(added).hasSizeBetween(2, earlier.size() / 2);
  }

  @Test
  void packWithAKnownDigestIsReadFromItsFiles() throws IOException {
    Set<Digest> earlier = scanBlobs();
    trustChangeTimes();

    assertThat(scanBlobs()).isEqualTo(earlier);
    readAndVerifyBlobs(earlier);
    writeFile("d0/f0", 10);
    assertThatThrownBy(() -> readAndVerifyBlobs(earlier))
        .hasMessageEndingWith("f0 changed while it was being read");
  }

  @Test
  void fileEditedDuringARunStaysNewerThanItsOutputs() throws IOException {
    scanBlobs();
    writeFile("d0/f0", 10);
    FileStatus edited = FileStatus.readStatus(root.resolve("d0/f0"));
    FileStatus unchanged = FileStatus.readStatus(root.resolve("d1/f1"));
    long publicationTimeNanos = edited.changeTimeNanos() + 5;
    state.setPublicationTimeNs(publicationTimeNanos);
    scanBlobs();
    scanBlobs();

    FileDigests digests = FileDigests.forSubmittedRun(state.build());
    assertThat(digests.getSubmittedTimeNanos(edited)).isEqualTo(publicationTimeNanos);
    assertThat(digests.getSubmittedTimeNanos(unchanged)).isEqualTo(unchanged.modifiedTimeNanos());
  }

  @Test
  void filesThatHaveChangedSinceTheCommandStartedAreUploadedAsScanned() throws IOException {
    writeFile("build.log", 1_000_000);
    Set<Digest> withoutCopies = scanBlobs();
    commandStartTime = Instant.EPOCH;
    Set<Digest> scanned = scanBlobs();
    assertThat(scanned).isEqualTo(withoutCopies);

    writeFile("build.log", 1_000_100);
    Files.delete(root.resolve("d0/f0"));

    readAndVerifyBlobs(scanned);
  }

  @Test
  void omitsTheStateOfEveryBuildDirectory() throws IOException {
    writeFile("other/.freezeframe-ninja/state", 300_000);

    assertThat(scanBlobs()).extracting(Digest::getSizeBytes).doesNotContain(300_000L);
  }

  private void readAndVerifyBlobs(Set<Digest> digests) throws IOException {
    for (Digest digest : digests) {
      assertThat(Digests.computeDigest(blobs.readContent(digest))).isEqualTo(digest);
    }
  }

  /** Replaces the wait until the files are old enough for their digests to be cached. */
  private void trustChangeTimes() throws IOException {
    for (Map.Entry<String, HashedFile> file : Map.copyOf(state.getFilesMap()).entrySet()) {
      long changeTimeNanos = FileStatus.readStatus(Path.of(file.getKey())).changeTimeNanos();
      state.putFiles(
          file.getKey(), file.getValue().toBuilder().setChangeTimeNs(changeTimeNanos).build());
    }
  }

  private Set<Digest> scanBlobs() throws IOException {
    FileDigests digests = FileDigests.forNewRun(state.build());
    blobs = new ScannedBlobs();
    RootScanner scanner =
        new RootScanner(
            digests,
            Set.of(),
            new CredentialFilter(root, _ -> false),
            blobs,
            new FileSnapshots(root, commandStartTime, blobs),
            new RestrictedOutputs(root));
    Bundle bundle = Bundle.newBuilder().addEntries(scanner.scanRoot(root)).build();
    state.clear().mergeFrom(digests.serializeState());
    assertThat(scanner.getReferencedBlobs()).isEqualTo(FileTrees.listBlobs(bundle, blobs));
    return new HashSet<>(scanner.getReferencedBlobs());
  }

  private void writeFile(String path, int sizeBytes) throws IOException {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    Files.createDirectories(root.resolve(path).resolveSibling(""));
    Files.write(root.resolve(path), content);
  }
}
