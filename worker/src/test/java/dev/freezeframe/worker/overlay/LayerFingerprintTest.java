package dev.freezeframe.worker.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.linux.InodeEvents;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayerFingerprintTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "echo 1 > layer/sub/7",
        "ln layer/sub/7 outside && echo 1 > outside",
        "chmod 700 layer/sub",
        "touch layer/sub/new",
        "rm layer/sub/7",
        "mv layer/sub layer/moved",
        "mv layer moved"
      })
  void watchedLayerIsDamagedForTheNextRun(String damage) throws Exception {
    Path subdirectory = Files.createDirectories(directory.resolve("layer/sub"));
    for (int index = 0; index < LayerFingerprint.MIN_WATCHED_FILE_COUNT; index++) {
      Files.createFile(subdirectory.resolve(Integer.toString(index)));
    }
    Optional<InodeEvents> events = InodeEvents.tryOpen(directory);
    try {
      var fingerprint =
          new LayerFingerprint(
              List.of(directory.resolve("layer")), List.of(), Optional.of("r-1"), () -> events);
      assertThat(fingerprint.isIntact("r-2")).isTrue();
      assertThat(fingerprint.isIntact("r-3")).isTrue();

      Process shell = new ProcessBuilder("sh", "-c", damage).directory(directory.toFile()).start();

      assertThat(shell.waitFor()).isZero();
      assertThat(fingerprint.isIntact("r-4")).isFalse();
      assertThat(fingerprint.isIntact("r-5")).isFalse();
    } finally {
      events.ifPresent(InodeEvents::close);
    }
  }
}
