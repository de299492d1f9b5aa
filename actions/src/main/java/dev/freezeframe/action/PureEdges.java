package dev.freezeframe.action;

import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.TaskPlan;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Selects, by their commands, the edges that are compiles, archives or links. The worker that
 * executes one checks what its command does not show.
 */
public final class PureEdges {
  /** Options that depend on the clock, the CPU or randomness, or that run arbitrary code. */
  private static final Pattern IMPURE_OPTION =
      Pattern.compile(
          "-m(arch|cpu|tune)=native.*|--?coverage|-f(profile-arcs|profile-generate.*|test-coverage)"
              + "|-ftime-.*|-time.*|-f(pass-)?plugin.*|-load|-wrapper|-W.*build-id=uuid.*"
              + "|--build-id=uuid|-fmodules");

  private static final Pattern RESPONSE_SEPARATOR = Pattern.compile("[\\s'\"]+");

  /** With these, a compiler need not open a file to find the local time. */
  private static final Set<String> TIME_ZONE_VARIABLES = Set.of("TZ", "TZDIR");

  private PureEdges() {}

  /** Sets {@code cacheable} and {@code edge.replaces_outputs} of {@code task} where they hold. */
  public static void markCacheable(TaskPlan.Builder task) {
    List<List<String>> commands = SimpleCommands.splitCommands(task.getCommand()).orElse(List.of());
    if (commands.stream().anyMatch(PureEdges::isTool)
        && commands.stream().allMatch(words -> isTool(words) || isPreparation(words))
        && listArguments(commands, task.getEdge()).noneMatch(word -> isImpure(word, task.getEdge()))
        && TIME_ZONE_VARIABLES.stream().noneMatch(task::containsEnvironment)) {
      task.setCacheable(true).getEdgeBuilder().setReplacesOutputs(replacesOutputs(commands, task));
    }
  }

  private static boolean isTool(List<String> words) {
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

  private static Stream<String> listArguments(List<List<String>> commands, EdgePlan edge) {
    return Stream.concat(
        commands.stream().flatMap(List::stream),
        Stream.of(RESPONSE_SEPARATOR.split(edge.getResponseFileContent(), -1)));
  }

  /** A response file can have any option, unless it is the edge's own or a C++ module map. */
  private static boolean isImpure(String word, EdgePlan edge) {
    return word.startsWith("@")
        ? !word.equals("@" + edge.getResponseFile()) && !word.endsWith(".modmap")
        : word.startsWith("-")
            && !isPreprocessorOption(word)
            && IMPURE_OPTION.matcher(word).matches();
  }

  /** These are most of a command's options. */
  private static boolean isPreprocessorOption(String word) {
    return word.startsWith("-D") || word.startsWith("-I");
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
