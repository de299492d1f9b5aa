package dev.freezeframe.files;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Digest;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Records where the blobs of scanned trees are, without copying any file. Thread-safe. */
public final class ScannedBlobs implements BlobSink, BlobSource {
  private final Map<Digest, BlobSource> sources = new ConcurrentHashMap<>();

  @Override
  public Digest addFile(Path file, long sizeBytes) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      Digest digest = Digests.copyAndHash(input, sizeBytes, OutputStream.nullOutputStream());
      addHashedFile(file, digest);
      return digest;
    } catch (EOFException _) {
      throw createChangedException(file);
    }
  }

  /** Adds a file whose digest is known. Its content is verified when it is read. */
  public void addHashedFile(Path file, Digest digest) {
    sources.putIfAbsent(digest, (_, output) -> copyFile(file, digest, output));
  }

  /** Adds a blob whose {@code source} cannot change, and prefers that to any file. */
  public void addSource(Digest digest, BlobSource source) {
    sources.put(digest, source);
  }

  /** Adds a blob that is the concatenation of {@code parts}, which must have been added. */
  public void addConcatenation(Digest digest, List<Digest> parts) {
    sources.putIfAbsent(
        digest,
        (_, output) -> {
          for (Digest part : parts) {
            copyBlob(part, output);
          }
        });
  }

  @Override
  public Digest addContent(ByteString content) {
    Digest digest = Digests.computeDigest(content);
    sources.put(digest, (_, output) -> content.writeTo(output));
    return digest;
  }

  @Override
  public void copyBlob(Digest digest, OutputStream output) throws IOException {
    BlobSource source = sources.get(digest);
    if (source == null) {
      throw new InvalidTreeException("blob " + Digests.toHex(digest) + " has not been scanned");
    }
    source.copyBlob(digest, output);
  }

  private static void copyFile(Path file, Digest digest, OutputStream output) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      if (Files.size(file) != digest.getSizeBytes()) {
        throw createChangedException(file);
      }
      Digests.copyAndVerify(input, digest, output);
    } catch (CorruptBlobException | NoSuchFileException _) {
      throw createChangedException(file);
    }
  }

  public static InvalidTreeException createChangedException(Path file) {
    return new ChangedFileException(file);
  }
}
