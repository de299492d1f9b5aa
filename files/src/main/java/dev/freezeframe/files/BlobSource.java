package dev.freezeframe.files;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Directory;
import java.io.IOException;
import java.io.OutputStream;

/** Provides the content of blobs. */
@FunctionalInterface
public interface BlobSource {
  /**
   * Writes the verified content to {@code output}. After an exception, the written bytes are
   * invalid.
   */
  void copyBlob(Digest digest, OutputStream output) throws IOException;

  default Directory readDirectory(Digest digest) throws IOException {
    return Directory.parseFrom(readContent(digest));
  }

  /** Reads a blob that is small enough to hold in memory. */
  default ByteString readContent(Digest digest) throws IOException {
    ByteString.Output content = ByteString.newOutput();
    copyBlob(digest, content);
    return content.toByteString();
  }
}
