package dev.freezeframe.client.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.freezeframe.api.ApiError;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FollowerConnection;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.BulkDownloadRequest;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.DownloadFrame;
import dev.freezeframe.protocol.FileEntry;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Writes the files of one stream of {@link DownloadFrame}s. */
final class DownloadReader {
  /** Like {@link FollowerConnection#tryCall}. */
  interface FollowerCaller {
    Optional<DownloadReader> tryCall(
        ApiCall call, FollowerConnection.ReplyReader<DownloadReader> reader);
  }

  private final InputStream input;
  private final Map<String, FileEntry> entriesByPath = new HashMap<>();

  /** {@link ByteString#writeTo} would allocate a copy of each frame. */
  private byte[] dataBuffer = new byte[0];

  private int fileCount;
  private long sizeBytes;

  DownloadReader(InputStream input) {
    this.input = new BufferedInputStream(input);
  }

  /** Returns the server's confirmation, with which a valid stream ends. */
  DownloadFrame readEntries(EntryReceiver receiver) throws IOException {
    DownloadFrame frame = readFrame();
    for (; frame.hasEntry(); frame = readFrame()) {
      receiver.receiveEntry(frame.getEntry(), this::receiveFile);
      entriesByPath.put(frame.getEntry().getPath(), frame.getEntry());
      if (frame.getEntry().hasSymlinkTarget()) {
        fileCount++;
      }
    }
    drainInput();
    return frame;
  }

  /**
   * Gets the files that the leader has deferred from followers, and returns whether all arrived.
   */
  boolean tryWriteDeferredFiles(
      BulkDownloadRequest deferred, FollowerCaller followers, Supplier<TreeWriter> writers)
      throws IOException {
    // With overlapping paths the leader may have sent one of them, which a failed part truncates.
    deferred.getFilesList().forEach(file -> entriesByPath.remove(file.getPath()));
    try {
      TransferParts.transferInParts(
              deferred.getFilesList(),
              files ->
                  tryWritePart(
                      deferred.toBuilder().clearFiles().addAllFiles(files).build(),
                      followers,
                      writers))
          .forEach(part -> part.ifPresent(this::addPart));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the download was interrupted");
    }
    return deferred.getFilesList().stream()
        .allMatch(file -> Objects.equals(file, entriesByPath.get(file.getPath())));
  }

  private static Optional<DownloadReader> tryWritePart(
      BulkDownloadRequest request, FollowerCaller followers, Supplier<TreeWriter> writers) {
    return followers.tryCall(
        ApiCall.post("/v1/bulk/download").withBody(MediaTypes.PROTOBUF, request.toByteArray()),
        reply -> {
          DownloadReader reader = new DownloadReader(reply);
          reader.readEntries(writers.get()::writeEntry);
          return reader;
        });
  }

  private void addPart(DownloadReader part) {
    entriesByPath.putAll(part.entriesByPath);
    fileCount += part.fileCount;
    sizeBytes += part.sizeBytes;
  }

  /** Lets the connection be reused, which saves the next download a TLS handshake. */
  private void drainInput() {
    try {
      input.transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // The confirmation has arrived, so the download is complete.
    }
  }

  /** Returns the paths of the entries that are inside no other. */
  Set<String> listOutputPaths() {
    Set<String> entryPaths = entriesByPath.keySet();
    return entryPaths.stream()
        .filter(
            path -> OutputDirectory.listPrefixes(path).filter(entryPaths::contains).count() == 1)
        .collect(Collectors.toSet());
  }

  /** Is valid only for a download of all outputs, whose outermost entries are whole outputs. */
  OutputVersions getVersions() {
    return OutputVersions.fromEntries(listOutputPaths().stream().map(entriesByPath::get).toList());
  }

  DownloadResult createResult(OutputDirectory.Publication publication) {
    return new DownloadResult(
        fileCount,
        sizeBytes,
        publication.backupDirectory().map(Path::toString).orElse(null),
        publication.otherRuns(),
        publication.supersededPaths());
  }

  private void receiveFile(Digest expected, OutputStream output) throws IOException {
    MessageDigest hash = Digests.createHash();
    DownloadFrame frame = readFrame();
    for (; frame.hasData(); frame = readFrame()) {
      int byteCount = frame.getData().size();
      if (dataBuffer.length < byteCount) {
        dataBuffer = new byte[byteCount];
      }
      frame.getData().copyTo(dataBuffer, 0);
      hash.update(dataBuffer, 0, byteCount);
      output.write(dataBuffer, 0, byteCount);
    }
    if (frame.getFileValid()) {
      if (!ByteString.copyFrom(hash.digest()).equals(expected.getSha256())) {
        throw new CorruptBlobException(expected);
      }
      fileCount++;
      sizeBytes += expected.getSizeBytes();
    }
  }

  private DownloadFrame readFrame() {
    DownloadFrame frame;
    try {
      CodedInputStream message =
          UnsafeByteOperations.unsafeWrap(BlobFrames.readMessageBytes(input)).newCodedInput();
      message.enableAliasing(true);
      frame = DownloadFrame.parseFrom(message);
    } catch (IOException e) {
      throw new ClientException(
          ClientException.Kind.UNREACHABLE,
          ApiError.of(ErrorCode.NO_LEADER, "the download was cut off: " + e.getMessage()));
    }
    if (frame.hasFailure()) {
      ErrorCode code = ErrorCode.valueOf(frame.getFailure().getError().toUpperCase(Locale.ROOT));
      throw new ClientException(
          code.getHttpStatus() >= 500
              ? ClientException.Kind.UNREACHABLE
              : ClientException.Kind.REFUSED,
          ApiError.of(code, frame.getFailure().getMessage()));
    }
    return frame;
  }
}
