package dev.freezeframe.ninja.state;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.ObservationTables;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.ObservationSubset;
import dev.freezeframe.protocol.TableUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/**
 * The last result of each edge. Observations are kept in immutable tables, so that a build uploads
 * only the newest one. Several threads may read it.
 */
public final class BuildHistory {
  /** A record whose observations are not in a table yet. */
  public record NewRecord(EdgeRecord record, List<Observation> observations) {}

  private final StateDirectory stateDirectory;
  private final Map<String, EdgeRecord> records = new HashMap<>();
  private final Map<Digest, StoredTable> tables = new ConcurrentHashMap<>();
  private final Map<Digest, TableUsage> usages = new ConcurrentHashMap<>();

  /** Empty until {@link #serializeState} has been called for the present records. */
  private ByteString serializedState = ByteString.EMPTY;

  /** Drops the records whose table is missing or damaged. */
  public BuildHistory(BuildState state, StateDirectory stateDirectory) {
    this.stateDirectory = stateDirectory;
    state.getTablesList().parallelStream().forEach(this::loadTable);
    records.putAll(state.getEdgesMap());
    records
        .values()
        .removeIf(
            record -> record.hasObservations() && !tables.containsKey(getTableDigest(record)));
  }

  static Digest getTableDigest(EdgeRecord record) {
    return record.getObservations().getBlob();
  }

  public Optional<EdgeRecord> findRecord(String edgeName) {
    return Optional.ofNullable(records.get(edgeName));
  }

  public Set<Digest> getTableDigests() {
    return tables.keySet();
  }

  StoredTable getTable(Digest digest) {
    return requireNonNull(tables.get(digest));
  }

  /** Does in advance what the first use of a record's observations would do. */
  public void decodeSelections() {
    tables.values().forEach(StoredTable::getContent);
  }

  /** Leaves out the observations that only replaced records have selected. */
  BitSet getUsedIndexes(Digest table) {
    return BitSet.valueOf(getUsage(table).getUsedIndexes().asReadOnlyByteBuffer());
  }

  public List<Observation> listObservations(EdgeRecord record) {
    StoredTable table = getTable(getTableDigest(record));
    return Arrays.stream(table.listIndexes(record)).mapToObj(table::getObservation).toList();
  }

  /** {@code edgeNames} are distinct and have records with observations. */
  public List<ObservationSubset> collectSubsets(List<String> edgeNames) {
    return collectIndexes(edgeNames).entrySet().stream()
        .map(
            entry ->
                ObservationSubset.newBuilder()
                    .setTable(entry.getKey())
                    .setIndexes(ByteString.copyFrom(entry.getValue().toByteArray()))
                    .build())
        .toList();
  }

  public List<Observation> listObservations(ObservationSubset subset) {
    return BitSet.valueOf(subset.getIndexes().asReadOnlyByteBuffer()).stream()
        .mapToObj(getTable(subset.getTable())::getObservation)
        .toList();
  }

  /**
   * Returns the first edge that has read the file {@code path}, which may have been deleted since.
   * An edge with a depfile is preferred, because the others include the writer of a byproduct.
   */
  public Optional<BuildEdge> findReader(String path, BuildGraph graph) {
    String realPath;
    try {
      realPath = graph.getBuildDirectory().resolve(path).toFile().getCanonicalPath();
    } catch (IOException _) {
      return Optional.empty();
    }
    return graph.getEdges().stream()
        .filter(edge -> !edge.outputs().contains(path) && hasRead(edge, realPath))
        .min(Comparator.comparing(edge -> !edge.hasDepfile()));
  }

  private boolean hasRead(BuildEdge edge, String realPath) {
    return findRecord(edge.getName()).filter(EdgeRecord::hasObservations).stream()
        .flatMap(record -> listObservations(record).stream())
        .anyMatch(
            observation ->
                observation.getPath().equals(realPath)
                    && observation.getType() != Observation.Type.ABSENT);
  }

  /** Returns those of the absolute {@code paths} that each edge has found, by edge name. */
  public Map<String, List<String>> findReaders(Set<String> paths) {
    Map<Digest, BitSet> matchesByTable = new HashMap<>();
    for (Digest digest : paths.isEmpty() ? Set.<Digest>of() : tables.keySet()) {
      StoredTable table = getTable(digest);
      Arrays.stream(getUsedIndexes(digest).stream().toArray())
          .parallel()
          .filter(index -> paths.contains(table.getObservation(index).getPath()))
          .filter(index -> table.getObservation(index).getType() != Observation.Type.ABSENT)
          .boxed()
          .toList()
          .forEach(index -> matchesByTable.computeIfAbsent(digest, _ -> new BitSet()).set(index));
    }
    Map<String, List<String>> pathsByEdge = new ConcurrentHashMap<>();
    if (!matchesByTable.isEmpty()) {
      records.entrySet().parallelStream()
          .filter(entry -> matchesByTable.containsKey(getTableDigest(entry.getValue())))
          .forEach(
              entry -> {
                StoredTable table = getTable(getTableDigest(entry.getValue()));
                BitSet matches =
                    requireNonNull(matchesByTable.get(getTableDigest(entry.getValue())));
                List<String> found =
                    Arrays.stream(table.listIndexes(entry.getValue()))
                        .filter(matches::get)
                        .mapToObj(index -> table.getObservation(index).getPath())
                        .toList();
                if (!found.isEmpty()) {
                  pathsByEdge.put(entry.getKey(), found);
                }
              });
    }
    return pathsByEdge;
  }

  /** Adds the tables to {@code blobs}, and returns them as the entries of an upload. */
  public List<FileEntry> addTables(ScannedBlobs blobs) {
    return tables.values().stream()
        .map(table -> blobs.addContent(table.getEncoded()))
        .map(
            digest ->
                FileEntry.newBuilder()
                    .setPath("observations-" + Digests.toHex(digest))
                    .setFile(digest)
                    .build())
        .toList();
  }

  /** Adds or replaces records by edge name, and drops the obsolete ones. */
  public synchronized void updateRecords(Map<String, NewRecord> newRecords, BuildGraph graph)
      throws IOException {
    serializedState = ByteString.EMPTY;
    records.keySet().parallelStream()
        .filter(name -> isObsolete(name, graph))
        .toList()
        .forEach(records::remove);
    newRecords.keySet().forEach(records::remove);
    SortedMap<String, NewRecord> reusable = new TreeMap<>();
    newRecords.forEach(
        (name, added) -> {
          if (added.record().getExecutionReason().isEmpty()) {
            reusable.put(name, added);
          } else {
            records.put(name, added.record());
          }
        });
    absorbTables(reusable);
    if (!reusable.isEmpty()) {
      storeTable(reusable);
    }
    Map<Digest, List<String>> namesByTable = groupByTable();
    tables.keySet().retainAll(namesByTable.keySet());
    usages.keySet().retainAll(namesByTable.keySet());
    namesByTable.forEach(this::updateUsage);
  }

  /**
   * As in the log of {@code ninja}, an edge may return with another option, branch or manifest. Its
   * record stays for as long as its first output does.
   */
  private static boolean isObsolete(String edgeName, BuildGraph graph) {
    return !graph.isGenerated(edgeName)
        && (graph.findProducer(edgeName).isPresent()
            || !Files.exists(graph.getBuildDirectory().resolve(edgeName), NOFOLLOW_LINKS));
  }

  /** Returns the records as a serialized {@link BuildState}. */
  public synchronized ByteString serializeState() {
    if (serializedState.isEmpty()) {
      serializedState =
          StateCodec.serializeItems(
                  records.entrySet(),
                  (state, entry) -> state.putEdges(entry.getKey(), entry.getValue()))
              .concat(BuildState.newBuilder().addAllTables(usages.values()).build().toByteString());
    }
    return serializedState;
  }

  /**
   * Moves into {@code merged} the records of each table that is mostly obsolete, or that is not
   * much larger than it. The number of tables thus stays logarithmic in the number of edges.
   */
  private void absorbTables(Map<String, NewRecord> merged) {
    List<Map.Entry<Digest, List<String>>> groups = new ArrayList<>(groupByTable().entrySet());
    groups.sort(Comparator.comparingInt(group -> group.getValue().size()));
    for (Map.Entry<Digest, List<String>> group : groups) {
      int recordCount = group.getValue().size();
      if (recordCount <= 2 * merged.size()
          || 2 * recordCount < getUsage(group.getKey()).getSelectionCount()) {
        for (String name : group.getValue()) {
          EdgeRecord record = requireNonNull(records.get(name));
          merged.put(name, new NewRecord(record, listObservations(record)));
        }
      }
    }
  }

  private void storeTable(SortedMap<String, NewRecord> newRecords) throws IOException {
    StoredTable table =
        new StoredTable(
            ObservationTables.createTable(
                newRecords.values().stream().map(NewRecord::observations).toList()));
    Digest digest = Digests.computeDigest(table.getEncoded());
    stateDirectory.writeBlob(digest, table.getEncoded());
    tables.put(digest, table);
    usages.put(
        digest,
        TableUsage.newBuilder().setTable(digest).setSelectionCount(newRecords.size()).build());
    int selectionIndex = 0;
    for (Map.Entry<String, NewRecord> added : newRecords.entrySet()) {
      ObservationSet.Builder set =
          ObservationSet.newBuilder().setBlob(digest).setSelectionIndex(selectionIndex++);
      records.put(
          added.getKey(), added.getValue().record().toBuilder().setObservations(set).build());
    }
  }

  private void updateUsage(Digest table, List<String> edgeNames) {
    // Records only ever leave a table.
    if (getUsage(table).getRecordCount() != edgeNames.size()) {
      BitSet used = requireNonNull(collectIndexes(edgeNames).get(table));
      usages.put(
          table,
          getUsage(table).toBuilder()
              .setRecordCount(edgeNames.size())
              .setUsedIndexes(ByteString.copyFrom(used.toByteArray()))
              .build());
    }
  }

  /** Returns the indexes of the observations of {@code edgeNames}, by table. */
  private Map<Digest, BitSet> collectIndexes(List<String> edgeNames) {
    return edgeNames.parallelStream()
        .map(name -> requireNonNull(records.get(name)))
        .collect(
            Collectors.groupingBy(
                BuildHistory::getTableDigest,
                Collector.of(
                    BitSet::new,
                    (indexes, record) ->
                        getTable(getTableDigest(record)).addIndexes(record, indexes),
                    (first, second) -> {
                      first.or(second);
                      return first;
                    })));
  }

  private TableUsage getUsage(Digest table) {
    return requireNonNull(usages.get(table));
  }

  /** Returns the names of the edges whose observations each table holds. */
  private Map<Digest, List<String>> groupByTable() {
    Map<Digest, List<String>> namesByTable = new HashMap<>();
    records.forEach(
        (name, record) -> {
          if (record.hasObservations()) {
            namesByTable.computeIfAbsent(getTableDigest(record), _ -> new ArrayList<>()).add(name);
          }
        });
    return namesByTable;
  }

  private void loadTable(TableUsage usage) {
    try {
      tables.put(usage.getTable(), new StoredTable(stateDirectory.readContent(usage.getTable())));
      usages.put(usage.getTable(), usage);
    } catch (IOException _) {
      // The edges of this table execute again.
    }
  }
}
