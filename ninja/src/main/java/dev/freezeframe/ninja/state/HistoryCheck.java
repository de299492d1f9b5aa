package dev.freezeframe.ninja.state;

import dev.freezeframe.action.Difference;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.Observations;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Compares a history with a view. Edges share most of their observations, so each is checked once.
 * Immutable.
 */
public final class HistoryCheck {
  private final BuildHistory history;

  /** Empty if every observation is assumed to hold. */
  private final Optional<FileView> view;

  /** {@code indexes} are the keys of {@code byIndex}, and faster to search. */
  private record TableDifferences(BitSet indexes, Map<Integer, Difference> byIndex) {}

  /** Has only the tables with a difference. */
  private final Map<Digest, TableDifferences> differencesByTable = new HashMap<>();

  private HistoryCheck(BuildHistory history, Optional<FileView> view) {
    this.history = history;
    this.view = view;
  }

  public HistoryCheck(BuildHistory history, FileView view) {
    this(history, Optional.of(view));
    for (Digest table : history.getTableDigests()) {
      addDifferences(
          table, findDifferences(history.getTable(table), history.getUsedIndexes(table), view));
    }
  }

  /** Returns the check with a view in which every observation holds. */
  public static HistoryCheck assumeNoDifferences(BuildHistory history) {
    return new HistoryCheck(history, Optional.empty());
  }

  /**
   * Returns the check with {@code laterView}, which differs from this view only in {@code changes}.
   */
  public HistoryCheck repeatCheck(FileView laterView, ChangedPaths changes) {
    HistoryCheck check = new HistoryCheck(history, Optional.of(laterView));
    for (Digest digest : history.getTableDigests()) {
      StoredTable table = history.getTable(digest);
      BitSet indexes = new BitSet();
      Arrays.stream(history.getUsedIndexes(digest).stream().toArray())
          .parallel()
          .filter(index -> changes.mayAffect(table.getObservation(index).getPath()))
          .boxed()
          .toList()
          .forEach(indexes::set);
      Optional.ofNullable(differencesByTable.get(digest))
          .ifPresent(earlier -> indexes.or(earlier.indexes()));
      check.addDifferences(digest, findDifferences(table, indexes, laterView));
    }
    return check;
  }

  /** Returns the recorded observations that have another answer in the view. */
  public List<Observation> listChangedObservations() {
    return differencesByTable.values().stream()
        .flatMap(differences -> differences.byIndex().values().stream())
        .map(Difference::recorded)
        .distinct()
        .toList();
  }

  /** Returns a check in which the {@code confirmed} observations hold. */
  public HistoryCheck confirmObservations(Set<Observation> confirmed) {
    HistoryCheck check = new HistoryCheck(history, view);
    differencesByTable.forEach(
        (table, differences) -> {
          Map<Integer, Difference> remaining = new HashMap<>(differences.byIndex());
          remaining.values().removeIf(difference -> confirmed.contains(difference.recorded()));
          check.addDifferences(table, remaining);
        });
    return check;
  }

  /** Returns whether the view gives the answer of {@code observation}. */
  public boolean isCurrent(Observation observation) {
    try {
      return view.isEmpty()
          || Observations.findDifference(List.of(observation), view.get()).isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean hasDifferences() {
    return !differencesByTable.isEmpty();
  }

  /** {@code record} must be one of the history's, with observations. */
  public List<Difference> listDifferences(EdgeRecord record) {
    Digest table = BuildHistory.getTableDigest(record);
    TableDifferences differences = differencesByTable.get(table);
    if (differences == null) {
      return List.of();
    }
    List<Difference> selected = new ArrayList<>();
    for (int index : history.getTable(table).listIndexes(record)) {
      if (differences.indexes().get(index)) {
        selected.add(differences.byIndex().get(index));
      }
    }
    return selected;
  }

  private void addDifferences(Digest table, Map<Integer, Difference> differences) {
    if (!differences.isEmpty()) {
      BitSet indexes = new BitSet();
      differences.keySet().forEach(indexes::set);
      differencesByTable.put(table, new TableDifferences(indexes, differences));
    }
  }

  private static Map<Integer, Difference> findDifferences(
      StoredTable table, BitSet indexes, FileView view) {
    Map<Integer, Difference> differences = new ConcurrentHashMap<>();
    Arrays.stream(indexes.stream().toArray())
        .parallel()
        .forEach(
            index -> {
              try {
                Observations.findDifference(List.of(table.getObservation(index)), view)
                    .ifPresent(difference -> differences.put(index, difference));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    return differences;
  }
}
