package dev.freezeframe.client.ninja;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.files.InvalidTreeException;
import dev.freezeframe.protocol.files.LocalFiles;
import dev.freezeframe.protocol.files.ScannedBlobs;
import dev.freezeframe.protocol.files.TreeWriter;
import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Applies the changes that tasks have made to the source and build directories of this machine. */
final class OutputPublisher {
  private final Path buildDirectory;
  private final FileDigests digests;
  private final Map<Path, TreeWriter> writersByRoot = new HashMap<>();
  private final Set<Path> conflicts = new TreeSet<>();

  OutputPublisher(BuildWorkspace workspace, FileDigests digests) {
    this.buildDirectory = Path.of(workspace.getBuildDirectory());
    this.digests = digests;
    workspace
        .getRootsList()
        .forEach(root -> writersByRoot.computeIfAbsent(Path.of(root.getPath()), TreeWriter::new));
  }

  /** Returns whether all outputs were published. Call it for each task after its dependencies. */
  boolean publishOutputs(StagedResult staged) throws IOException {
    EdgePlan edge = staged.result().getEdge();
    boolean complete = true;
    for (int index = 0; index < staged.result().getOutputsCount(); index++) {
      FileEntry output = staged.result().getOutputs(index);
      Path file = buildDirectory.resolve(output.getPath()).normalize();
      if (wasEditedDuringRun(file, output)) {
        conflicts.add(file);
        complete = false;
      } else if (!edge.getDiscardsDepfile() || !output.getPath().equals(edge.getDepfile())) {
        publishOutput(output, staged.getOutputFile(index), file);
      }
    }
    return complete;
  }

  /** Throws if an output was left out to preserve a local edit. */
  void checkConflicts() throws IOException {
    if (!conflicts.isEmpty()) {
      throw new IOException(
          "the build changed files that were also changed on this machine meanwhile, and the local versions were kept: "
              + conflicts.stream().limit(10).toList());
    }
  }

  private static void moveFile(Path source, Path target) throws IOException {
    try {
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (AtomicMoveNotSupportedException _) {
      Files.move(source, target, StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private boolean wasEditedDuringRun(Path file, FileEntry output) throws IOException {
    Optional<Digest> expected = digests.findDigest(file);
    if (expected.isEmpty() || !Files.isRegularFile(file, NOFOLLOW_LINKS)) {
      return false;
    }
    Digest actual = digests.readCurrentDigest(file);
    return !actual.equals(expected.get()) && !actual.equals(output.getFile());
  }

  private void publishOutput(FileEntry output, Path stagedFile, Path file) throws IOException {
    Path root =
        writersByRoot.keySet().stream()
            .filter(file::startsWith)
            .findFirst()
            .orElseThrow(
                () ->
                    new InvalidTreeException(
                        "output " + file + " is outside the source and build directories"));
    TreeWriter writer = requireNonNull(writersByRoot.get(root));
    String path = root.relativize(file).toString();
    writer.createParents(path);
    if (!output.hasDirectory() && Files.exists(file) && Files.isDirectory(file, NOFOLLOW_LINKS)) {
      // The task has deleted each file that it saw. Any other was excluded or is new.
      if (output.getDeleted() && !LocalFiles.listChildren(file).isEmpty()) {
        return;
      }
      Files.delete(file);
      // The old writer takes the directory for existing.
      writer = new TreeWriter(root);
      writersByRoot.put(root, writer);
    }
    if (output.hasFile()) {

      moveFile(stagedFile, file);
      digests.replaceDigest(file, output.getFile());
    } else {
      writer.writeEntry(output.toBuilder().setPath(path).build(), new ScannedBlobs());
    }
  }
}
