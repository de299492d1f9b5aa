package dev.freezeframe.client.text;

import dev.freezeframe.api.task.MergedBacktrace;
import dev.freezeframe.api.task.MergedBacktrace.MergedStack;
import dev.freezeframe.api.task.MergedBacktrace.UnreadTask;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Formats merged stacks as a tree of calls. The branches of the fewest tasks come last. */
public final class StackTreeText {
  private static final int MAX_NAME_COUNT = 4;

  private StackTreeText() {}

  public static List<String> formatTree(MergedBacktrace merged) {
    List<String> lines = new ArrayList<>();
    addBranches(merged.stacks(), 0, "", lines);
    lines.add(
        "%s in %d of %s, in epoch %d."
            .formatted(
                Units.formatCount(merged.stacks().size(), "distinct stack"),
                countTasks(merged.stacks()),
                Units.formatCount(merged.taskCount(), "live task"),
                merged.epoch()));
    Map<String, List<String>> tasksByError = new TreeMap<>();
    for (UnreadTask task : merged.unread()) {
      tasksByError.computeIfAbsent(task.error(), _ -> new ArrayList<>()).add(task.task());
    }
    lines.addAll(
        Lines.formatSection(
            "Not read",
            List.copyOf(tasksByError.entrySet()),
            entry -> formatNames(entry.getValue()) + ": " + entry.getKey()));
    return lines;
  }

  /** The first {@code depth} functions of all {@code stacks} are equal. */
  private static void addBranches(
      List<MergedStack> stacks, int depth, String indent, List<String> lines) {
    Map<String, List<MergedStack>> branches = new TreeMap<>();
    for (MergedStack stack : stacks) {
      if (stack.functions().size() == depth) {
        lines.add(indent + formatThreads(stack));
      } else {
        branches.computeIfAbsent(stack.functions().get(depth), _ -> new ArrayList<>()).add(stack);
      }
    }
    branches.values().stream()
        .map(branch -> Map.entry(countTasks(branch), branch))
        .sorted(Map.Entry.comparingByKey(Comparator.reverseOrder()))
        .forEach(branch -> addBranch(branch.getValue(), branch.getKey(), depth, indent, lines));
  }

  private static void addBranch(
      List<MergedStack> stacks, long taskCount, int startDepth, String indent, List<String> lines) {
    List<String> functions = stacks.getFirst().functions();
    lines.add(indent + "[" + taskCount + "] " + functions.get(startDepth));
    String innerIndent = indent + "    ";
    int depth = startDepth + 1;
    for (; depth < functions.size() && allCall(stacks, depth, functions.get(depth)); depth++) {
      lines.add(innerIndent + functions.get(depth));
    }
    addBranches(stacks, depth, innerIndent, lines);
  }

  private static boolean allCall(List<MergedStack> stacks, int depth, String function) {
    return stacks.stream()
        .map(MergedStack::functions)
        .allMatch(functions -> depth < functions.size() && functions.get(depth).equals(function));
  }

  private static long countTasks(List<MergedStack> stacks) {
    return stacks.stream()
        .flatMap(stack -> stack.threadCounts().keySet().stream())
        .distinct()
        .count();
  }

  private static String formatThreads(MergedStack stack) {
    return "= %s of %s in %s"
        .formatted(
            Units.formatCount(
                stack.threadCounts().values().stream().mapToInt(Integer::intValue).sum(), "thread"),
            formatNames(stack.programs()),
            formatNames(stack.threadCounts().keySet()));
  }

  private static String formatNames(Collection<String> names) {
    return names.stream().limit(MAX_NAME_COUNT).collect(Collectors.joining(", "))
        + (names.size() > MAX_NAME_COUNT
            ? " and " + (names.size() - MAX_NAME_COUNT) + " more"
            : "");
  }
}
