package dev.freezeframe.coordinator.comparison;

import dev.freezeframe.api.task.AttemptDiff;
import dev.freezeframe.api.task.AttemptDiff.AttemptDifference;
import dev.freezeframe.api.task.AttemptDiff.Section;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Collects the differences between two attempts. */
final class AttemptComparison {
  private final List<AttemptDifference> differences = new ArrayList<>();
  private final List<Section> unknownSections = new ArrayList<>();

  private AttemptComparison() {}

  static AttemptDiff compareAttempts(
      String task, AttemptFacts base, AttemptFacts other, Map<WorkerId, WorkerState> workers) {
    var result = new AttemptComparison();
    result.compareValues(Section.COMMAND, base.findCommand(), other.findCommand());
    result.compareValues(Section.ENVIRONMENT, base.findEnvironment(), other.findEnvironment());
    result.compareFiles(Section.INPUTS, base.findInputs(), other.findInputs());
    result.compareValues(Section.TOOLS, base.findTools(), other.findTools());
    // What an attempt has read is often recorded for one side only.
    result.differences.removeIf(
        tool -> tool.section() == Section.TOOLS && (tool.base() == null || tool.other() == null));
    result.addDifferences(
        Section.MACHINE, base.describeMachine(workers), other.describeMachine(workers));
    result.addDifferences(Section.RESULT, base.describeResult(), other.describeResult());
    result.compareFiles(Section.OUTPUTS, base.findOutputs(), other.findOutputs());
    return new AttemptDiff(
        task,
        base.describeAttempt(),
        other.describeAttempt(),
        result.differences,
        result.unknownSections,
        !result.unknownSections.contains(Section.INPUTS)
            && base.hasUnknownReads()
            && other.hasUnknownReads());
  }

  private void compareValues(
      Section section, Optional<Map<String, String>> base, Optional<Map<String, String>> other) {
    if (base.isPresent() && other.isPresent()) {
      addDifferences(section, base.get(), other.get());
    } else {
      unknownSections.add(section);
    }
  }

  private void addDifferences(
      Section section, Map<String, String> base, Map<String, String> other) {
    for (String name : createUnion(base.keySet(), other.keySet())) {
      if (!Objects.equals(base.get(name), other.get(name))) {
        differences.add(new AttemptDifference(section, name, base.get(name), other.get(name)));
      }
    }
  }

  private void compareFiles(
      Section section, Optional<ComparedFiles> base, Optional<ComparedFiles> other) {
    if (base.isEmpty() || other.isEmpty()) {
      unknownSections.add(section);
      return;
    }
    NavigableSet<String> paths = createUnion(base.get().listPaths(), other.get().listPaths());
    boolean isComplete = true;
    // A child sorts after its directory, so each path is visited once.
    for (String path = paths.pollFirst(); path != null; path = paths.pollFirst()) {
      try {
        Optional<FileEntry> baseEntry = base.get().findEntry(path);
        Optional<FileEntry> otherEntry = other.get().findEntry(path);
        String baseText = baseEntry.map(AttemptComparison::describeEntry).orElse(null);
        String otherText = otherEntry.map(AttemptComparison::describeEntry).orElse(null);
        if (Objects.equals(baseText, otherText)) {
          continue;
        }
        Set<String> children =
            baseEntry.filter(FileEntry::hasDirectory).isPresent()
                    && otherEntry.filter(FileEntry::hasDirectory).isPresent()
                    && baseEntry.get().getMode() == otherEntry.get().getMode()
                ? tryListChildren(path, base.get(), other.get())
                : Set.of();
        paths.addAll(children);
        if (children.isEmpty()) {
          differences.add(new AttemptDifference(section, path, baseText, otherText));
        }
      } catch (IOException _) {
        // The path is inside a directory whose listing was superseded, or that no holder serves.
        isComplete = false;
      }
    }
    if (!isComplete) {
      unknownSections.add(section);
    }
  }

  private static Set<String> tryListChildren(String path, ComparedFiles base, ComparedFiles other) {
    try {
      return createUnion(base.listChildren(path), other.listChildren(path));
    } catch (IOException _) {
      // The directory is then reported as a whole.
      return Set.of();
    }
  }

  private static String describeEntry(FileEntry entry) {
    String mode = entry.hasMode() ? ", mode %o".formatted(entry.getMode()) : "";
    return switch (entry.getContentCase()) {
      case FILE ->
          "%s %s, %d bytes%s"
              .formatted(
                  entry.getExecutable() ? "executable" : "file",
                  Digests.toHex(entry.getFile()),
                  entry.getFile().getSizeBytes(),
                  mode);
      case DIRECTORY -> ("directory " + Digests.toHex(entry.getDirectory())).strip() + mode;
      case SYMLINK_TARGET -> "link to " + entry.getSymlinkTarget();
      case DELETED, CONTENT_NOT_SET -> "deleted";
    };
  }

  private static NavigableSet<String> createUnion(
      Collection<String> first, Collection<String> second) {
    NavigableSet<String> union = new TreeSet<>(first);
    union.addAll(second);
    return union;
  }
}
