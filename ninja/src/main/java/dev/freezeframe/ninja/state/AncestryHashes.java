package dev.freezeframe.ninja.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.EdgeSorter;
import dev.freezeframe.protocol.EdgeRecord;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Identifies the ancestors of edges, and the outputs of their last executions. Not thread-safe. */
public final class AncestryHashes {
  private final BuildGraph graph;
  private final Function<String, Optional<EdgeRecord>> findRecord;
  private final EdgeSorter sorter;
  private final Map<Integer, ByteString> hashesByEdge = new HashMap<>();

  /** {@code findRecord} takes the name of an edge. */
  public AncestryHashes(BuildGraph graph, Function<String, Optional<EdgeRecord>> findRecord) {
    this.graph = graph;
    this.findRecord = findRecord;
    this.sorter = new EdgeSorter(graph, _ -> List.of(), this::addEdge);
  }

  public ByteString getHash(BuildEdge edge) {
    sorter.addTargets(List.of(edge.getName()));
    return requireNonNull(hashesByEdge.get(edge.index()));
  }

  private void addEdge(BuildEdge edge) {
    MessageDigest hash = Digests.createHash();
    for (String path : edge.listPrerequisites()) {
      graph.findProducer(path).ifPresent(producer -> addProducer(producer, hash));
    }
    hashesByEdge.put(edge.index(), ByteString.copyFrom(hash.digest()));
  }

  private void addProducer(BuildEdge producer, MessageDigest hash) {
    hash.update(requireNonNull(hashesByEdge.get(producer.index())).asReadOnlyByteBuffer());
    findRecord
        .apply(producer.getName())
        .ifPresent(record -> hash.update(record.getOutputsHash().asReadOnlyByteBuffer()));
  }
}
