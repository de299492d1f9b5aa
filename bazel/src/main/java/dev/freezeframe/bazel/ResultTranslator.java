package dev.freezeframe.bazel;

import com.google.protobuf.Timestamp;
import dev.freezeframe.action.TreeView;
import dev.freezeframe.bazel.wire.Reapi;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.RemoteResult;
import dev.freezeframe.protocol.Termination;
import io.grpc.Status;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Turns the result of a task into that of an action. */
final class ResultTranslator {
  private final BlobReader reader;
  private final BlobSpool spool;
  private final Reapi.ActionResult.Builder translated = Reapi.ActionResult.newBuilder();
  private final List<Digest> files = new ArrayList<>();
  private final RemoteResult result;

  ResultTranslator(RemoteResult result, BlobReader reader, BlobSpool spool) throws IOException {
    this.result = result;
    this.reader = reader;
    this.spool = spool;
    for (FileEntry output : result.getOutputsList()) {
      addOutput(output);
    }
    TreeView outputs = new TreeView(result.getOutputsList(), reader);
    for (String path : result.getNestedOutputsList()) {
      Optional<FileEntry> nested =
          outputs.findEntry(path).filter(entry -> entry.getPath().equals(path));
      if (nested.isPresent()) {
        addOutput(nested.get());
      }
    }
    if (result.hasLog()) {
      files.add(result.getLog());
      translated.setStderrDigest(WireDigests.toMessage(result.getLog()));
    }
    Termination termination = result.getTermination();
    if (termination.getCause() != Termination.Cause.SUCCESS) {
      translated.setExitCode(termination.getExitCode() == 0 ? 1 : termination.getExitCode());
    }
    // The interval excludes frozen time, so its start is later than the real one.
    Instant now = Instant.now();
    translated
        .getExecutionMetadataBuilder()
        .setWorker(result.getWorker())
        .setExecutionStartTimestamp(toTimestamp(now.minusMillis(result.getElapsedMs())))
        .setExecutionCompletedTimestamp(toTimestamp(now));
  }

  /** Returns the digests of the log and of all output files, also of those in directories. */
  List<Digest> listFiles() {
    return files;
  }

  Reapi.ExecuteResponse.Builder createResponse(String run) {
    Reapi.ExecuteResponse.Builder response =
        Reapi.ExecuteResponse.newBuilder().setResult(translated);
    Termination termination = result.getTermination();
    if (termination.getCause() == Termination.Cause.SUCCESS) {
      return response;
    }
    String message =
        "task %s of run %s: %s".formatted(result.getTaskName(), run, termination.getMessage());
    Status status =
        switch (termination.getCause()) {
          case SUCCESS, EXIT_CODE, SIGNAL -> Status.OK;
          case TIMEOUT -> Status.DEADLINE_EXCEEDED.withDescription(message);
          case BAD_OUTPUT, SETUP_FAILED -> Status.FAILED_PRECONDITION.withDescription(message);
          case LOST, DISTURBED, UNRECOGNIZED -> Status.INTERNAL.withDescription(message);
        };
    return response.setStatus(Statuses.toMessage(status)).setMessage(message);
  }

  private void addOutput(FileEntry output) throws IOException {
    String directory = result.getWorkingDirectory();
    String path = output.getPath().substring(directory.isEmpty() ? 0 : directory.length() + 1);
    if (output.hasFile()) {
      translated
          .addOutputFilesBuilder()
          .setPath(path)
          .setDigest(addFile(output))
          .setIsExecutable(output.getExecutable());
    } else if (output.hasDirectory()) {
      Map<Digest, Reapi.Directory> children = new LinkedHashMap<>();
      Reapi.Tree tree =
          Reapi.Tree.newBuilder()
              .setRoot(translateDirectory(output, children))
              .addAllChildren(children.values())
              .build();
      translated
          .addOutputDirectoriesBuilder()
          .setPath(path)
          .setTreeDigest(WireDigests.toMessage(spool.addContent(tree.toByteString())));
    } else {
      var link =
          Reapi.OutputSymlink.newBuilder().setPath(path).setTarget(output.getSymlinkTarget());
      // Clients of version 2.0 read only the second list.
      translated.addOutputSymlinks(link).addOutputFileSymlinks(link);
    }
  }

  /** Adds the directories below {@code directory} to {@code descendants}, by their digests. */
  private Reapi.Directory translateDirectory(
      FileEntry directory, Map<Digest, Reapi.Directory> descendants) throws IOException {
    Reapi.Directory.Builder listing = Reapi.Directory.newBuilder();
    for (FileEntry entry : FileTrees.readEntries(directory, reader)) {
      if (entry.hasFile()) {
        listing
            .addFilesBuilder()
            .setName(entry.getPath())
            .setDigest(addFile(entry))
            .setIsExecutable(entry.getExecutable());
      } else if (entry.hasDirectory()) {
        Reapi.Directory child = translateDirectory(entry, descendants);
        Digest digest = Digests.computeDigest(child.toByteString());
        descendants.put(digest, child);
        listing
            .addDirectoriesBuilder()
            .setName(entry.getPath())
            .setDigest(WireDigests.toMessage(digest));
      } else {
        listing.addSymlinksBuilder().setName(entry.getPath()).setTarget(entry.getSymlinkTarget());
      }
    }
    return listing.build();
  }

  private Reapi.Digest addFile(FileEntry file) {
    files.add(file.getFile());
    return WireDigests.toMessage(file.getFile());
  }

  private static Timestamp.Builder toTimestamp(Instant instant) {
    return Timestamp.newBuilder().setSeconds(instant.getEpochSecond()).setNanos(instant.getNano());
  }
}
