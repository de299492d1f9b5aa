package dev.freezeframe.action;

import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.TaskPlan;
import java.util.List;
import java.util.Set;

/**
 * Selects, by their commands, the edges that are compiles, archives or links. The worker that
 * executes one checks what its command does not show.
 */
public final class PureEdges {
  /**
   * With the first two, a compiler need not open a file to find the local time. The others add
   * options.
   */
  private static final Set<String> IMPURE_VARIABLES =
      Set.of("TZ", "TZDIR", "CCC_OVERRIDE_OPTIONS", "GCC_COMPARE_DEBUG");

  private PureEdges() {}

  /** Sets {@code cacheable} and {@code edge.replaces_outputs} of {@code task} where they hold. */
  public static void markCacheable(TaskPlan.Builder task) {
    List<List<String>> commands = SimpleCommands.splitCommands(task.getCommand()).orElse(List.of());
    if (commands.stream().anyMatch(PureEdges::isTool)
        && commands.stream().allMatch(words -> isTool(words) || isPreparation(words))
        && commands.stream()
            .filter(PureEdges::isTool)
            .flatMap(List::stream)
            .allMatch(word -> isPure(word, task.getEdge()))
        && PureOptions.areAllPure(task.getEdge().getResponseFileContent())
        && IMPURE_VARIABLES.stream().noneMatch(task::containsEnvironment)) {
      task.setCacheable(true).getEdgeBuilder().setReplacesOutputs(replacesOutputs(commands, task));
    }
  }

  static boolean isTool(List<String> words) {
    return PurePrograms.isCompilerOrLinker(words.getFirst())
        || PurePrograms.isArchiver(words.getFirst());
  }

  private static boolean isPreparation(List<String> words) {
    return Set.of(":", "true", "cd").contains(words.getFirst()) || isDeletion(words);
  }

  private static boolean isDeletion(List<String> words) {
    return switch (PurePrograms.getName(words.getFirst())) {
      case "rm" -> true;
      case "cmake" ->
          words.size() > 2
              && words.get(1).equals("-E")
              && Set.of("rm", "remove").contains(words.get(2));
      default -> false;
    };
  }

  /** A response file can have any option, unless it is the edge's own or a C++ module map. */
  private static boolean isPure(String word, EdgePlan edge) {
    return word.startsWith("@")
        ? word.equals("@" + edge.getResponseFile()) || word.endsWith(".modmap")
        : PureOptions.isPure(word);
  }

  /** An archiver adds to its output, so that must have been deleted before. */
  private static boolean replacesOutputs(List<List<String>> commands, TaskPlan.Builder task) {
    for (List<String> words : commands) {
      if (isDeletion(words) && words.contains("-f") && words.containsAll(task.getOutputsList())) {
        return true;
      }
      if (PurePrograms.isArchiver(words.getFirst())) {
        return false;
      }
    }
    return true;
  }
}
