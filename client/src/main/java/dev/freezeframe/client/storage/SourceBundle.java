package dev.freezeframe.client.storage;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.PutFrame;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.List;

/** The content of one upload: a manifest that lists its entries, and their blobs. */
record SourceBundle(ByteString manifest, Digest manifestDigest, BlobSource blobs)
    implements BlobSource {

  static SourceBundle create(List<FileEntry> entries, BlobSource blobs) {
    List<FileEntry> sorted =
        entries.stream().distinct().sorted(Comparator.comparing(FileEntry::getPath)).toList();
    ByteString manifest = Directory.newBuilder().addAllEntries(sorted).build().toByteString();
    return new SourceBundle(manifest, Digests.computeDigest(manifest), blobs);
  }

  Bundle toBundle() {
    return Bundle.newBuilder()
        .addEntries(FileEntry.newBuilder().setDirectory(manifestDigest))
        .build();
  }

  @Override
  public void copyBlob(Digest digest, OutputStream output) throws IOException {
    if (digest.equals(manifestDigest)) {
      manifest.writeTo(output);
    } else {
      blobs.copyBlob(digest, output);
    }
  }

  /** Writes the {@code missing} blobs, and then the pin. */
  void writeFrames(List<Digest> missing, OutputStream connection) throws IOException {
    OutputStream output = new BufferedOutputStream(connection, Digests.CHUNK_BYTES);
    for (Digest digest : missing) {
      BlobFrames.writeBlob(digest, this, output);
    }
    PutFrame.newBuilder().setPin(toBundle()).build().writeDelimitedTo(output);
    output.flush();
  }
}
