package dev.freezeframe.client.toolchain;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.DigestSource;
import dev.freezeframe.action.LocalTools;
import dev.freezeframe.client.ClusterConnection;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.Toolchain;
import dev.freezeframe.protocol.ToolchainSurvey;
import dev.freezeframe.protocol.WorkflowPlan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Requires one version of each program for all tasks of a Ninja build. */
public final class ToolchainPlanner {
  private static final int MAX_REPORTED_NAME_COUNT = 10;

  private final WorkflowPlan.Builder plan;
  private final Optional<String> searchPath;
  private final Map<String, String> environment;
  private final Map<String, String> labels;
  private final LocalTools localTools;
  private final List<Path> roots;

  /** For each program outside the uploaded directories, its name and those of its parts. */
  private final Map<String, List<String>> namesByProgram = new HashMap<>();

  /** Every task of {@code plan} has {@code environment} and {@code labels}. */
  public ToolchainPlanner(
      WorkflowPlan.Builder plan,
      Map<String, String> environment,
      Map<String, String> labels,
      DigestSource digests) {
    this.plan = plan;
    this.searchPath = Optional.ofNullable(environment.get("PATH"));
    this.environment = environment;
    this.labels = labels;
    this.localTools = new LocalTools(searchPath, digests);
    this.roots =
        plan.getSettings().getWorkspace().getRootsList().stream()
            .map(root -> Path.of(root.getPath()))
            .toList();
  }

  /**
   * Asks the workers for their versions, and tells the user of those that differ.
   *
   * @param pinnedNames further files, of which every task requires one version if the workers
   *     differ
   */
  public void addToolchains(
      ClusterConnection connection, Set<String> pinnedNames, Consumer<String> printLine) {
    List<List<String>> programsByTask =
        plan.getTasksList().parallelStream()
            .map(TaskPlan::getCommand)
            .map(CommandPrograms::listPrograms)
            .toList();
    List<String> names =
        Stream.concat(
                listNames(findPrograms(programsByTask)).stream(), pinnedNames.stream().sorted())
            .distinct()
            .toList();
    if (names.isEmpty()) {
      return;
    }
    CompletableFuture<Toolchain> client =
        CompletableFuture.supplyAsync(() -> localTools.describeFiles(names));
    ToolchainSurvey survey =
        new ToolchainClient(connection, environment, labels).surveyWorkers(names);
    List<ToolchainSurvey.Group> groups = survey.getGroupsList();
    // The build itself may change a file on which the workers agree.
    List<String> sharedNames =
        pinnedNames.stream()
            .filter(name -> ToolchainClient.listVersions(survey, name).size() > 1)
            .toList();
    // Without any requirement, the workers that come later could mix their versions.
    List<ToolchainSurvey.Group> candidates =
        groups.isEmpty()
            ? List.of(ToolchainSurvey.Group.newBuilder().setToolchain(client.join()).build())
            : groups;
    ToolchainChoice choice = new ToolchainChoice(candidates, client.join(), names);
    Map<List<String>, Long> idsByPrograms = new HashMap<>();
    for (int task = 0; task < programsByTask.size(); task++) {
      long id =
          idsByPrograms.computeIfAbsent(
              programsByTask.get(task), programs -> addToolchain(choice, programs, sharedNames));
      plan.setTasks(
          task,
          plan.getTasks(task).toBuilder()
              .setRequirements(
                  plan.getTasks(task).getRequirements().toBuilder().setToolchainId(id)));
    }
    reportDifferences(client.join(), groups, printLine);
  }

  /** Fills {@link #namesByProgram}, and returns its keys, those of the most tasks first. */
  private List<String> findPrograms(List<List<String>> programsByTask) {
    Map<String, Long> taskCounts =
        programsByTask.stream()
            .flatMap(List::stream)
            .collect(
                Collectors.groupingBy(program -> program, TreeMap::new, Collectors.counting()));
    namesByProgram.putAll(
        taskCounts.keySet().parallelStream()
            .filter(program -> !isUploaded(program))
            .collect(Collectors.toMap(program -> program, this::listNamesWithParts)));
    return taskCounts.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<String> listNamesWithParts(String program) {
    List<String> names = new ArrayList<>(List.of(program));
    localTools
        .findFile(program)
        .ifPresent(file -> names.addAll(CompilerParts.listParts(program, file, searchPath)));
    names.removeIf(this::isUploaded);
    return names;
  }

  /** Such a file is the same for every worker, whatever it has at that path itself. */
  private boolean isUploaded(String name) {
    return Stream.concat(Stream.of(Path.of(name)), localTools.findFile(name).stream())
        .anyMatch(file -> roots.stream().anyMatch(file::startsWith));
  }

  private List<String> listNames(List<String> programs) {
    return programs.stream()
        .flatMap(program -> namesByProgram.getOrDefault(program, List.of()).stream())
        .distinct()
        .toList();
  }

  /** Returns the ID of the toolchain, or 0 if nothing is required. */
  private long addToolchain(
      ToolchainChoice choice, List<String> programs, List<String> sharedNames) {
    Set<String> names = new TreeSet<>(listNames(programs));
    names.addAll(sharedNames);
    Toolchain.Builder toolchain =
        choice.selectToolchain(
            Stream.concat(programs.stream(), sharedNames.stream()).toList(), names);
    if (toolchain.getDigestsCount() == 0) {
      return 0;
    }
    searchPath.ifPresent(toolchain::setSearchPath);
    ByteString identity =
        toolchain
            .clone()
            .clearExcludedWorkers()
            .build()
            .toByteString()
            .concat(ByteString.copyFromUtf8(new TreeMap<>(labels).toString()));
    long id = Digests.computeId(identity);
    plan.getSettingsBuilder().putToolchains(id, toolchain.build());
    return id;
  }

  private void reportDifferences(
      Toolchain client, List<ToolchainSurvey.Group> groups, Consumer<String> printLine) {
    Toolchain.Builder required = Toolchain.newBuilder();
    plan.getSettings().getToolchainsMap().values().forEach(required::mergeFrom);
    List<String> foreignNames = ToolchainChoice.listDifferences(required.build(), client);
    if (!foreignNames.isEmpty()) {
      printLine.accept(
          "The toolchain of this machine differs from the one that all tasks use on the workers: "
              + formatNames(foreignNames));
    }
    Set<Incarnation> excludedWorkers = Set.copyOf(required.getExcludedWorkersList());
    for (ToolchainSurvey.Group group : groups) {
      if (excludedWorkers.contains(group.getWorkers(0))) {
        printLine.accept(
            "The toolchain differs on %s, so tasks that use %s do not run there"
                .formatted(
                    formatNames(
                        group.getWorkersList().stream().map(Incarnation::getWorker).toList()),
                    formatNames(
                        ToolchainChoice.listDifferences(required.build(), group.getToolchain()))));
      }
    }
  }

  public static String formatNames(Collection<String> names) {
    return names.stream().sorted().limit(MAX_REPORTED_NAME_COUNT).collect(Collectors.joining(", "))
        + (names.size() > MAX_REPORTED_NAME_COUNT
            ? " and " + (names.size() - MAX_REPORTED_NAME_COUNT) + " more"
            : "");
  }
}
