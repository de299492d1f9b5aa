package dev.freezeframe.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.Artifact;
import dev.freezeframe.faults.history.Event.ArtifactReply;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.Stamp;
import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.fixture.TemporaryDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Lists, downloads and records the artifacts of one run. */
public final class ArtifactReader {
  private final Driver driver;
  private final String run;

  ArtifactReader(Driver driver, String run) {
    this.driver = driver;
    this.run = run;
  }

  /** Records the saved artifacts and returns them. */
  public List<Artifact> recordListing() {
    long startMs = ClockAnchor.readMonotonicMs();
    List<Artifact> artifacts =
        Driver.retryRequest(() -> driver.getClient().listArtifacts(run)).artifacts().stream()
            .map(
                artifact ->
                    new Artifact(
                        new Attempt(artifact.task(), artifact.attempt()),
                        Stamp.shortenDigest(artifact.sha256())))
            .toList();
    driver.getLog().appendEvent(new ArtifactReply(run, Interval.since(startMs), artifacts));
    return artifacts;
  }

  /** Records a download of the output of {@code task}, unless a restart or a fault prevents it. */
  public void recordDownload(String task) throws IOException {
    long startMs = ClockAnchor.readMonotonicMs();
    try {
      List<Artifact> artifacts = downloadArtifacts(List.of(TaskSpec.getOutputPath(task)));
      driver.getLog().appendEvent(new ArtifactReply(run, Interval.since(startMs), artifacts));
    } catch (ClientException e) {
      if (e.getKind() != ClientException.Kind.REFUSED) {
        Driver.printProgress(
            run + ": cannot download the output of " + task + ": " + e.getMessage());
      }
    }
  }

  /** Downloads {@code paths}, or all outputs if it is empty. Each file names its own attempt. */
  List<Artifact> downloadArtifacts(List<String> paths) throws IOException {
    List<Artifact> artifacts = new ArrayList<>();
    try (TemporaryDirectory directory = TemporaryDirectory.create()) {
      new DownloadClient(driver.getClient().getConnection())
          .downloadOutputs(run, paths, directory.path());
      try (Stream<Path> files = Files.list(directory.path().resolve(TaskSpec.OUTPUT_DIRECTORY))) {
        for (Path file : files.sorted().toList()) {
          byte[] content = Files.readAllBytes(file);
          Stamp stamp = Stamp.parse(new String(content, UTF_8).split(" ", 2)[0]);
          artifacts.add(
              new Artifact(
                  new Attempt(file.getFileName().toString(), stamp.attempt().number()),
                  Stamp.computeDigest(content)));
        }
      }
    }
    return artifacts;
  }
}
