package dev.freezeframe.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.control.Revalidator;
import dev.freezeframe.coordinator.reuse.BundleReader;
import dev.freezeframe.coordinator.reuse.RunFiles;
import dev.freezeframe.coordinator.reuse.VerdictFinder;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.files.BlobSink;
import dev.freezeframe.protocol.files.BlobSource;
import dev.freezeframe.protocol.files.Digests;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Stores the observations of results, and reaches verdicts with the production classes. */
final class SimulatedObservations implements BlobSink, BundleReader {
  private final Map<Digest, ByteString> tables = new HashMap<>();

  List<Verdict> reachVerdicts(Revalidator.Request request) {
    VerdictFinder finder = new VerdictFinder(new RunFiles(request.run(), this));
    List<Verdict> verdicts = new ArrayList<>();
    try {
      for (int task : request.tasks()) {
        verdicts.add(finder.reachVerdict(task));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return verdicts;
  }

  @Override
  public BlobSource openBundle(SavedBundle saved) {
    return (digest, output) -> requireNonNull(tables.get(digest)).writeTo(output);
  }

  @Override
  public Digest addContent(ByteString content) {
    Digest digest = Digests.computeDigest(content);
    tables.put(digest, content);
    return digest;
  }

  @Override
  public Digest addFile(Path file, long sizeBytes) {
    throw new UnsupportedOperationException("a simulation has no files");
  }
}
