package dev.freezeframe.ninja.run;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.FileView;
import dev.freezeframe.action.LocalTools;
import dev.freezeframe.action.Observations;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.toolchain.ToolchainClient;
import dev.freezeframe.ninja.result.RunBaseline;
import dev.freezeframe.ninja.result.StagedResult;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.ObservationSubset;
import dev.freezeframe.protocol.ToolchainSurvey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The host files of which the results of one run have read several versions. The toolchains of its
 * plan cover only the programs that the commands name.
 *
 * @param names as in {@code Toolchain.digests}
 * @param reasonsByTask why each task that may have read the wrong version is not up to date
 */
record MixedVersions(SortedSet<String> names, Map<String, String> reasonsByTask) {
  /** Installed files, as opposed to the configuration, logs and temporary files of a machine. */
  private static final Pattern INSTALLED_FILE =
      Pattern.compile(
          "/(usr|opt|nix|snap)/.*|.*/(s?bin|include|lib(32|64|exec)?|share)/.*"
              + "|.*\\.(h|hh|hpp|hxx|inc|mod|a|o|so(\\.\\d+)*|jar|py|pl|pm|sh|mk|cmake)",
          Pattern.DOTALL);

  /** Each machine derives or updates these by itself. */
  private static final Pattern VARIABLE_FILE =
      Pattern.compile(
          "/var/(?!tmp/).*|.*/\\.(cache|local/share)/.*|.*\\.(cache|jsa)", Pattern.DOTALL);

  /**
   * @param roots covers the paths that are not host paths
   * @param pinnedNames those that an earlier run of the command has mixed
   */
  static MixedVersions findMixedVersions(
      List<StagedResult> results,
      RunBaseline baseline,
      BuildHistory history,
      FileView roots,
      FileView localFiles,
      Set<String> pinnedNames,
      ToolchainClient client)
      throws IOException {
    List<Observation> observations = listHostEntries(results, baseline, history, roots);
    Map<String, List<Observation>> byPath = groupObservations(observations, Observation::getPath);
    byPath.values().removeIf(answers -> !hasSeveralVersions(answers));
    Map<String, List<Observation>> byProgram = groupAmbiguousPrograms(observations);
    byProgram.keySet().removeAll(pinnedNames);

    List<String> candidates = new ArrayList<>(byProgram.keySet());
    byPath.keySet().forEach(path -> candidates.add(LocalTools.ENTRY_PREFIX + path));
    if (candidates.isEmpty()) {
      return new MixedVersions(new TreeSet<>(), Map.of());
    }
    Optional<ToolchainSurvey> survey = findSurvey(client, candidates);
    Set<ByteString> executedDigests =
        observations.stream()
            .filter(observation -> observation.getType() == Observation.Type.EXECUTABLE)
            .map(Observation::getDetail)
            .collect(Collectors.toSet());
    Map<Observation, String> namesByRejected = new HashMap<>();
    // Commands may also name two programs with one file name, as with a cross compiler.
    byProgram.forEach(
        (name, answers) -> {
          if (survey.isEmpty()
              || ToolchainClient.listVersions(survey.get(), name).stream()
                      .filter(executedDigests::contains)
                      .count()
                  > 1) {
            answers.forEach(answer -> namesByRejected.put(answer, name));
          }
        });
    SortedSet<String> names = new TreeSet<>(namesByRejected.values());
    for (Map.Entry<String, List<Observation>> file : byPath.entrySet()) {
      String name = LocalTools.ENTRY_PREFIX + file.getKey();
      boolean isPinned = pinnedNames.contains(name);
      if (isMixed(
          file.getValue(),
          survey.map(found -> ToolchainClient.listVersions(found, name)),
          isPinned)) {
        names.add(name);
        for (Observation answer : file.getValue()) {
          // The next run uses this machine's version if a worker has it.
          if (isPinned || Observations.findDifference(List.of(answer), localFiles).isPresent()) {
            namesByRejected.put(answer, name);
          }
        }
      }
    }
    return new MixedVersions(
        names, explainReaders(results, baseline.listOmittedNames(), history, namesByRejected));
  }

  /**
   * Omits the new results that may have read the wrong version, and their descendants. A nested
   * {@code make} would find their files up to date when its edge runs again.
   *
   * @param results each after its dependencies
   */
  List<StagedResult> selectPublishableResults(List<StagedResult> results) {
    BitSet withheldTasks = new BitSet();
    List<StagedResult> selected = new ArrayList<>();
    for (StagedResult staged : results) {
      EdgeResult result = staged.result();
      if ((!result.getSkipped() && reasonsByTask.containsKey(result.getTaskName()))
          || result.getDependenciesList().stream().anyMatch(withheldTasks::get)) {
        withheldTasks.set(result.getTask());
      } else {
        selected.add(staged);
      }
    }
    return selected;
  }

  /** Returns the distinct known answers about host paths other than directories. */
  private static List<Observation> listHostEntries(
      List<StagedResult> results, RunBaseline baseline, BuildHistory history, FileView roots) {
    Set<Observation> observations = new HashSet<>();
    List<String> skippedEdges = new ArrayList<>();
    for (StagedResult staged : results) {
      observations.addAll(staged.knownReads());
      findSkippedRecord(staged, history)
          .ifPresent(_ -> skippedEdges.add(staged.result().getTaskName()));
    }
    List<ObservationSubset> subsets = new ArrayList<>(baseline.omittedObservations());
    subsets.addAll(history.collectSubsets(skippedEdges));
    for (ObservationSubset subset : subsets) {
      observations.addAll(
          history.listObservations(subset).parallelStream()
              .filter(observation -> isHostEntry(observation, roots))
              .toList());
    }

    return observations.stream().filter(observation -> isHostEntry(observation, roots)).toList();
  }

  private static boolean isHostEntry(Observation observation, FileView roots) {
    return observation.getKind() == Observation.Kind.ENTRY
        && observation.getType() != Observation.Type.UNKNOWN
        && observation.getType() != Observation.Type.DIRECTORY
        && !roots.covers(observation.getPath());
  }

  private static Optional<EdgeRecord> findSkippedRecord(StagedResult staged, BuildHistory history) {
    return history
        .findRecord(staged.result().getTaskName())
        .filter(record -> staged.result().getSkipped() && record.hasObservations());
  }

  /** {@code answers} are distinct and concern one path. */
  private static boolean hasSeveralVersions(List<Observation> answers) {
    if (answers.size() < 2) {
      return false;
    }
    String path = answers.getFirst().getPath();
    boolean isInstalled = isInstalled(answers);
    // Tools download files on demand, so the absence of just any file cannot be required.
    boolean countsAbsence =
        (isInstalled || path.startsWith("/etc/"))
            && !path.contains("/.")
            && answers.stream().anyMatch(answer -> answer.getType() == Observation.Type.ABSENT);
    return (isInstalled || !VARIABLE_FILE.matcher(path).matches())
        && countPresentVersions(answers) + (countsAbsence ? 1 : 0) > 1;
  }

  /**
   * Returns whether {@code answers}, which have several versions, differ for a reason other than
   * the build's own writes.
   *
   * @param workerVersions the digests that the workers have now, unless those are unknown
   */
  private static boolean isMixed(
      List<Observation> answers, Optional<Set<ByteString>> workerVersions, boolean isPinned) {
    if (isInstalled(answers)) {
      // If the workers agree, the file has changed over time. A change that recurs is the build's.
      return workerVersions.filter(versions -> versions.size() <= 1).isEmpty()
          || (!isPinned && countPresentVersions(answers) > 1);
    }
    // No worker still has the version of a log or counter that a task has read and then changed.
    return workerVersions
        .filter(versions -> versions.size() > 1)
        .filter(
            versions ->
                answers.stream()
                    .filter(answer -> answer.getType() != Observation.Type.ABSENT)
                    .allMatch(answer -> versions.contains(answer.getDetail())))
        .isPresent();
  }

  private static boolean isInstalled(List<Observation> answers) {
    String path = answers.getFirst().getPath();
    return answers.stream()
            .map(Observation::getType)
            .anyMatch(
                type -> type == Observation.Type.EXECUTABLE || type == Observation.Type.SYMLINK)
        || (INSTALLED_FILE.matcher(path).matches() && !VARIABLE_FILE.matcher(path).matches());
  }

  /**
   * Returns the host files that the executed {@code results} have read, and of which this machine
   * has another version or none.
   */
  static SortedSet<String> listForeignFiles(
      List<StagedResult> results, FileView roots, FileView localFiles) throws IOException {
    Set<Observation> reads = new HashSet<>();
    results.forEach(staged -> reads.addAll(staged.knownReads()));
    SortedSet<String> paths = new TreeSet<>();
    for (Observation read : reads) {
      String path = read.getPath();
      if (isHostEntry(read, roots)
          && (read.getType() != Observation.Type.ABSENT || path.startsWith("/etc/"))
          && !VARIABLE_FILE.matcher(path).matches()
          && Observations.findDifference(List.of(read), localFiles).isPresent()) {
        paths.add(path);
      }
    }
    return paths;
  }

  private static long countPresentVersions(List<Observation> answers) {
    return answers.stream()
        .filter(answer -> answer.getType() != Observation.Type.ABSENT)
        .map(Observation::getDetail)
        .distinct()
        .count();
  }

  /** Returns the programs and links that share their file name with another one, by that name. */
  static Map<String, List<Observation>> groupAmbiguousPrograms(List<Observation> observations) {
    Map<String, List<Observation>> byProgram =
        groupObservations(
            observations.stream().filter(MixedVersions::isProgram).toList(),
            observation -> getFileName(observation.getPath()));
    byProgram
        .values()
        .removeIf(answers -> groupObservations(answers, Observation::getPath).size() < 2);
    return byProgram;
  }

  /** A link to an entry of the same name, as for the dynamic linker, is no further program. */
  private static boolean isProgram(Observation observation) {
    return observation.getType() == Observation.Type.EXECUTABLE
        || (observation.getType() == Observation.Type.SYMLINK
            && !getFileName(observation.getDetail().toStringUtf8())
                .equals(getFileName(observation.getPath())));
  }

  private static String getFileName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private static Map<String, List<Observation>> groupObservations(
      List<Observation> observations, Function<Observation, String> getKey) {
    return observations.stream()
        .collect(Collectors.groupingBy(getKey, HashMap::new, Collectors.toList()));
  }

  private static Optional<ToolchainSurvey> findSurvey(ToolchainClient client, List<String> names) {
    try {
      return Optional.of(client.surveyWorkers(names));
    } catch (ClientException _) {
      // The outputs are still written, and every candidate counts as mixed.
      return Optional.empty();
    }
  }

  private static Map<String, String> explainReaders(
      List<StagedResult> results,
      List<String> omittedEdges,
      BuildHistory history,
      Map<Observation, String> namesByRejected) {
    Map<String, String> reasonsByTask = new HashMap<>();
    if (namesByRejected.isEmpty()) {
      return reasonsByTask;
    }
    BiConsumer<String, List<Observation>> addReason =
        (task, reads) ->
            reads.stream()
                .filter(namesByRejected::containsKey)
                .findFirst()
                .map(namesByRejected::get)
                .ifPresent(
                    name ->
                        reasonsByTask.put(
                            task, "another edge has used another version of " + name));
    for (StagedResult staged : results) {
      addReason.accept(
          staged.result().getTaskName(),
          findSkippedRecord(staged, history)
              .map(history::listObservations)
              .orElse(staged.knownReads()));
    }
    for (String edge : omittedEdges) {
      addReason.accept(edge, history.listObservations(history.findRecord(edge).orElseThrow()));
    }
    return reasonsByTask;
  }
}
