package dev.freezeframe.client.storage;

import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.ClusterConnection;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Reproduction;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Writes the inputs of a task, and a script that runs it, into a local directory. */
public final class ReproductionClient {
  private static final Duration SERVER_WAIT = Duration.ofMinutes(10);

  private final ClusterConnection connection;

  /**
   * What was written.
   *
   * @param hasTestMode whether the script takes {@code --test}
   */
  public record Result(
      String task, int attempt, String script, boolean hasTestMode, boolean hasChannels) {
    public List<String> formatLines() {
      List<String> lines = new ArrayList<>();
      lines.add("%s runs attempt %d of %s.".formatted(script, attempt, task));
      if (hasTestMode) {
        lines.add("'run.sh --test gdb --args' debugs the test's own program.");
      }
      if (hasChannels) {
        lines.add("The task has channels, which do not work outside the cluster.");
      }
      return lines;
    }
  }

  public ReproductionClient(ClusterConnection connection) {
    this.connection = connection;
  }

  /** {@code outputDirectory} must not exist or be empty. It gets all of the files or none. */
  public Result writeReproduction(String run, String task, Path outputDirectory)
      throws IOException {
    Path target = outputDirectory.toAbsolutePath();
    if (Files.exists(target)
        && !(Files.isDirectory(target) && LocalFiles.listChildren(target).isEmpty())) {
      throw new ClientException(
          ClientException.Kind.REFUSED, outputDirectory + " exists and is not an empty directory");
    }
    ApiCall call =
        ApiCall.get("/v1/runs/{run}/reproduction", run)
            .withQuery("task", task)
            .withServerWait(SERVER_WAIT);
    try (InputStream input = connection.openStream(call)) {
      Path staging = Files.createTempDirectory(Files.createDirectories(target), ".incomplete-");
      try {
        Reproduction reproduction = Reproduction.parseFrom(BlobFrames.readMessageBytes(input));
        Path blobDirectory = Files.createDirectory(staging.resolve("blobs"));
        new DownloadReader(input).readEntries(new TreeWriter(blobDirectory)::writeEntry);
        Path content = Files.createDirectory(staging.resolve("content"));
        writeFiles(reproduction, blobDirectory, Files.createDirectory(content.resolve("files")));
        var script = new ReproductionScript(run, task, reproduction);
        script.writeFiles(content);
        for (Path child : LocalFiles.listChildren(content)) {
          Files.move(child, target.resolve(child.getFileName()));
        }
        return new Result(
            task,
            reproduction.getAttempt(),
            outputDirectory.resolve(ReproductionScript.FILE_NAME).toString(),
            script.hasTestMode(),
            reproduction.getHasChannels());
      } finally {
        LocalFiles.deleteRecursively(staging);
      }
    }
  }

  private static void writeFiles(Reproduction reproduction, Path blobDirectory, Path root)
      throws IOException {
    TreeWriter writer = new TreeWriter(root);
    for (FileEntry input : reproduction.getInputsList()) {
      writeTree(
          input.toBuilder().setPath(makeRelative(input.getPath())).build(), blobDirectory, writer);
    }
    for (String output : reproduction.getOutputsList()) {
      createParents(makeRelative(output), root, writer);
    }
  }

  /** A symbolic link among the parents is an input, which a directory must not replace. */
  private static void createParents(String path, Path root, TreeWriter writer) throws IOException {
    if (OutputDirectory.listPrefixes(path).map(root::resolve).noneMatch(Files::isSymbolicLink)) {
      writer.createParents(path);
    }
  }

  private static void writeTree(FileEntry entry, Path blobDirectory, TreeWriter writer)
      throws IOException {
    BlobSource source =
        (digest, output) -> {
          Path blob = blobDirectory.resolve(Digests.toHex(FileTrees.findBlob(entry).orElseThrow()));
          try (InputStream content = Files.newInputStream(blob)) {
            content.skipNBytes(entry.getPacked().getOffsetBytes());
            Digests.copyAndVerify(content, digest, output);
          }
        };
    writer.writeEntry(entry, source);
    for (FileEntry child : FileTrees.listChildren(entry, source)) {
      writeTree(child, blobDirectory, writer);
    }
    if (entry.hasFile()) {
      FileMetadata.applyModifiedTime(entry, writer.createParents(entry.getPath()));
    }
  }

  private static String makeRelative(String path) {
    return path.startsWith("/") ? path.substring(1) : path;
  }
}
