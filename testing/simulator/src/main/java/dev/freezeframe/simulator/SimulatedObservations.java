package dev.freezeframe.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.control.Revalidator;
import dev.freezeframe.coordinator.reuse.ActionCache;
import dev.freezeframe.coordinator.reuse.BundleReader;
import dev.freezeframe.coordinator.reuse.CachePorts;
import dev.freezeframe.coordinator.reuse.InFlightActions;
import dev.freezeframe.coordinator.reuse.RunFiles;
import dev.freezeframe.coordinator.reuse.VerdictFinder;
import dev.freezeframe.files.BlobSink;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Stores the observations of results, and reaches verdicts with the production classes. */
final class SimulatedObservations implements BlobSink, BundleReader {
  private final Map<Digest, ByteString> tables = new HashMap<>();

  List<Verdict> reachVerdicts(
      Revalidator.Request request, CachePorts cachePorts, InFlightActions inFlight) {
    RunFiles files = new RunFiles(request.run(), this);
    VerdictFinder finder = new VerdictFinder(files);
    List<Verdict> verdicts = new ArrayList<>();
    try {
      for (int task : request.tasks()) {
        verdicts.add(finder.reachVerdict(task));
      }
      // A new cache indexes the runs before it answers, whereas an old one does so by the wall
      // clock.
      return new ActionCache(cachePorts, inFlight)
          .reviseVerdicts(files, request.workers(), verdicts);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  ByteString getTable(Digest digest) {
    return requireNonNull(tables.get(digest));
  }

  @Override
  public BlobSource openBundle(SavedBundle saved) {
    return (digest, output) -> getTable(digest).writeTo(output);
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
