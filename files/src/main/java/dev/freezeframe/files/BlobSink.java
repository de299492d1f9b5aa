package dev.freezeframe.files;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.nio.file.Path;

/** Receives the blobs that a {@link TreeScanner} finds, and computes their digests. */
public interface BlobSink {
  Digest addFile(Path file, long sizeBytes) throws IOException;

  Digest addContent(ByteString content) throws IOException;
}
