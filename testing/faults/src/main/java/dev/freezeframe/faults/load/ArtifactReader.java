package dev.freezeframe.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.api.run.ArtifactInfo;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.client.storage.LogClient;
import dev.freezeframe.faults.history.Attempt;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.Artifact;
import dev.freezeframe.faults.history.Event.ArtifactReply;
import dev.freezeframe.faults.history.Event.HolderReply;
import dev.freezeframe.faults.history.Event.Holders;
import dev.freezeframe.faults.history.Event.LogReply;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.history.Stamp;
import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.fixture.TemporaryDirectory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Lists, downloads and records the artifacts and logs of one run. */
public final class ArtifactReader {
  private static final int LOGS_PER_RUN = 16;

  private final Driver driver;
  private final String run;
  private final FileLayout layout;

  ArtifactReader(Driver driver, String run, FileLayout layout) {
    this.driver = driver;
    this.run = run;
    this.layout = layout;
  }

  /** Records the saved artifacts and returns them. */
  public List<Artifact> recordListing() {
    long startMs = ClockAnchor.readMonotonicMs();
    List<ArtifactInfo> listing =
        Driver.retryRequest(() -> driver.getClient().listArtifacts(run)).artifacts();
    Interval time = Interval.since(startMs);
    List<Artifact> artifacts = new ArrayList<>();
    List<Holders> holders = new ArrayList<>();
    for (ArtifactInfo artifact : listing) {
      if (artifact.type() == ArtifactInfo.Type.FILE
          && !artifact.path().endsWith(NinjaManifest.DEPFILE_SUFFIX)
          && !artifact.path().endsWith(NinjaManifest.DYNDEP_SUFFIX)) {
        Attempt attempt = Attempt.fromTaskId(artifact.task(), artifact.attempt());
        artifacts.add(new Artifact(attempt, Stamp.shortenDigest(artifact.sha256())));
        holders.add(new Holders(attempt, Set.copyOf(artifact.machines())));
      }
    }
    driver.getLog().appendEvent(new ArtifactReply(run, time, artifacts));
    driver.getLog().appendEvent(new HolderReply(run, time, holders));
    return artifacts;
  }

  /** Records a download of the output of {@code task}, unless a restart or a fault prevents it. */
  public void recordDownload(String task) throws IOException {
    long startMs = ClockAnchor.readMonotonicMs();
    try {
      List<Artifact> artifacts = downloadArtifacts(List.of(layout.getPath(task)));
      driver.getLog().appendEvent(new ArtifactReply(run, Interval.since(startMs), artifacts));
    } catch (ClientException e) {
      if (e.getKind() != ClientException.Kind.REFUSED) {
        Driver.printProgress(
            run + ": cannot download the output of " + task + ": " + e.getMessage());
      }
    }
  }

  /** Records the logs of the last {@value #LOGS_PER_RUN} of {@code tasks}, which have succeeded. */
  void recordLogs(List<TaskSpec> tasks) {
    LogClient logs = new LogClient(driver.getClient().getConnection());
    for (TaskSpec task : tasks.subList(Math.max(0, tasks.size() - LOGS_PER_RUN), tasks.size())) {
      String text =
          Driver.retryRequest(
              () -> {
                ByteArrayOutputStream output = new ByteArrayOutputStream();
                logs.copyLog(
                    run, layout.getTaskId(task.name()), OptionalInt.empty(), false, output);
                return output.toString(UTF_8);
              });
      driver.getLog().appendEvent(new LogReply(run, task.name(), text));
    }
  }

  List<Artifact> downloadAllArtifacts() throws IOException {
    return downloadArtifacts(List.of());
  }

  private List<Artifact> downloadArtifacts(List<String> paths) throws IOException {
    try (TemporaryDirectory directory = TemporaryDirectory.create()) {
      new DownloadClient(driver.getClient().getConnection())
          .downloadOutputs(run, paths, directory.path());
      return readArtifacts(directory.path().resolve(layout.outputPrefix), _ -> true);
    }
  }

  /** A file's name begins with its task, and its content names the attempt. */
  static List<Artifact> readArtifacts(Path directory, Predicate<String> fileNameFilter)
      throws IOException {
    List<Artifact> artifacts = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (String name :
          files
              .map(file -> file.getFileName().toString())
              .filter(fileNameFilter)
              .sorted()
              .toList()) {
        byte[] content = Files.readAllBytes(directory.resolve(name));
        Stamp stamp = Stamp.parse(new String(content, UTF_8).split(" ", 2)[0]);
        artifacts.add(
            new Artifact(
                new Attempt(name.split("\\.", 2)[0], stamp.attempt().number()),
                Stamp.computeDigest(content)));
      }
    }
    return artifacts;
  }
}
