package dev.freezeframe.worker.observation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.action.DigestCache;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.worker.sandbox.LauncherFixture;
import dev.freezeframe.worker.sandbox.LauncherKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkflowObserverTest {
  private final ScannedBlobs blobs = new ScannedBlobs();

  @Test
  void observesEachInputAsATree(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("file"), "text");
    FileEntry input = new TreeScanner(blobs).scanFile(directory, "a/b");

    assertThat(new WorkflowObserver(List.of(input, input), blobs).observeInputs())
        .containsExactly(
            Observation.newBuilder()
                .setPath("a/b")
                .setKind(Observation.Kind.TREE)
                .setType(Observation.Type.DIRECTORY)
                .setDetail(input.getDirectory().getSha256())
                .build());
  }

  @Test
  void addsTheHostFilesThatTheTaskReads(@TempDir Path directory) throws Exception {
    String hostFile = directory.toRealPath().resolve("absent").toString();
    var input = FileEntry.newBuilder().setPath("link").setSymlinkTarget(hostFile).build();
    var recorder = new AccessRecorder();
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      String command = "ln -s " + hostFile + " link; echo >output; cat link output; :";
      fixture
          .launchTask(command, List.of(), List.of(), Optional.empty(), Optional.of(recorder))
          .waitForOutput();
    }

    assertThat(
            new WorkflowObserver(List.of(input), blobs)
                .observeInputsAndHost(recorder, List.of("output"), new DigestCache())
                .orElseThrow())
        .extracting(Observation::getPath)
        .contains("link", hostFile, Path.of("/bin/cat").toRealPath().toString())
        .noneMatch(path -> path.contains(".freezeframe"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"template", "template/sub"})
  void followsALinkInARenamedInputDirectory(String inputPath, @TempDir Path directory)
      throws Exception {
    Path hostDirectory = directory.toRealPath().resolve("sdk");
    Path sources = directory.resolve("sources");
    Files.createSymbolicLink(
        Files.createDirectories(sources.resolve("template/sub")).resolve("sdk"), hostDirectory);
    FileEntry input = new TreeScanner(blobs).scanFile(sources.resolve(inputPath), inputPath);
    var recorder = new AccessRecorder();
    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      // The inputs are not written, so only the recorded calls can lead to the host directory.
      String command = "mkdir template; mv template stage; cat stage/sub/sdk/version.h; :";
      fixture
          .launchTask(command, List.of(), List.of(), Optional.empty(), Optional.of(recorder))
          .waitForOutput();
    }

    assertThat(
            new WorkflowObserver(List.of(input), blobs)
                .observeInputsAndHost(recorder, List.of(), new DigestCache())
                .orElseThrow())
        .extracting(Observation::getPath)
        .contains(hostDirectory.resolve("version.h").toString());
  }
}
