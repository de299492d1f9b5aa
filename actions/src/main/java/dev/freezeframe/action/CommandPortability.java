package dev.freezeframe.action;

import dev.freezeframe.protocol.TaskPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the command of a cacheable edge shows about the dependence of its result on the path of the
 * project.
 *
 * <p>A tool copies a path into its output literally, which the worker detects. The exception is a
 * path that the preprocessor hands to the compiler, as with {@code __FILE__}: the program can turn
 * that into a length, a hash or an immediate operand.
 */
public enum CommandPortability {
  /** The preprocessor cannot expand to the path. */
  PORTABLE,
  /** It can, and {@link #formatProbe} tells whether it does. */
  NEEDS_PROBE,
  /** The result is valid only at its own path. */
  BOUND;

  private static final Pattern PREFIX_MAP =
      Pattern.compile(
          "(?:.*,)?--?f?(?<kind>file|debug|macro)-prefix-map(?:=(?<old>[^=]*)=(?<new>.*))?.*",
          Pattern.DOTALL);

  /** An operand, or an option whose value only says where a file is. */
  private static final Pattern FILE_ARGUMENT =
      Pattern.compile(
          "(|-[ILo]|-M[FTQ]|-i(system|quote|dirafter|nclude|macros)|--sysroot=)/.*|-Wl,.*",
          Pattern.DOTALL);

  /** Whatever else a compiler driver gets, it passes to the linker. */
  private static final Pattern SOURCE_ARGUMENT =
      Pattern.compile(
          "-[cSE]|-x.*|.*\\.(?i:c|cc|cp|cxx|cpp|c\\+\\+|cppm|ixx|m|mm|s|sx|h|hh|hpp|hxx|tcc|cu|cl|hip"
              + "|f|for|ftn|fpp|f\\d\\d)",
          Pattern.DOTALL);

  private static final Pattern RELATIVE_SYSTEM_DIRECTORY =
      Pattern.compile("(-isystem|-idirafter|-isysroot|--sysroot=?)(?![ \"']*+/)");

  /** {@code task} must be cacheable. */
  public static CommandPortability classifyTask(TaskPlan task, ProjectDirectory project) {
    List<List<String>> commands = SimpleCommands.splitCommands(task.getCommand()).orElse(List.of());
    List<String> fileWords = List.of(task.getEdge().getResponseFileContent().split("[\\s'\"]+"));
    boolean needsProbe = false;
    for (List<String> command : commands) {
      List<String> words = new ArrayList<>(command);
      words.addAll(fileWords);
      CommandPortability portability =
          PurePrograms.isCompilerOrLinker(words.getFirst())
              ? classifyTool(words, task, project)
              : PORTABLE;
      if (portability == BOUND) {
        return BOUND;
      }
      needsProbe |= portability == NEEDS_PROBE;
    }
    if (!needsProbe) {
      return commands.isEmpty() ? BOUND : PORTABLE;
    }
    return findObjectFile(task).isPresent() ? NEEDS_PROBE : BOUND;
  }

  /**
   * GCC names a system header by its real path if that is shorter than the relative one. The result
   * of such a {@code task} is shared only among projects whose paths have the same length.
   */
  public static boolean dependsOnPathLength(TaskPlan task) {
    return RELATIVE_SYSTEM_DIRECTORY.matcher(task.getCommand()).find()
        || RELATIVE_SYSTEM_DIRECTORY.matcher(task.getEdge().getResponseFileContent()).find();
  }

  /**
   * Returns a command that only preprocesses the source of a task that {@link #NEEDS_PROBE}. It
   * exits with 0 if the compiler gets neither the path nor a way to ask for it.
   */
  public static Optional<String> formatProbe(TaskPlan task, ProjectDirectory project) {
    return findObjectFile(task)
        .map(
            file ->
                "%s -w -E -P >/tmp/probe && { grep -qaF -e %s -e __builtin_FILE -e __builtin_source_location -- %s /tmp/probe; test $? = 1; }"
                    .formatted(task.getCommand(), project.path(), file));
  }

  private static CommandPortability classifyTool(
      List<String> words, TaskPlan task, ProjectDirectory project) {
    boolean mapsFileNames = false;
    boolean namesFiles =
        task.getEnvironmentMap().values().stream()
            .anyMatch(value -> value.contains(project.path()));
    boolean definesMacro = false;
    for (int index = 0; index < words.size(); index++) {
      String word = words.get(index);
      Matcher map = PREFIX_MAP.matcher(word);
      if (word.contains("-prefix-map") && map.matches()) {
        if (!isPortableMap(map.group("old"), map.group("new"), project)) {
          return BOUND;
        }
        mapsFileNames |=
            !map.group("kind").equals("debug")
                && List.of(project.path(), project.path() + "/").contains(map.group("old"));
      } else if (word.contains(project.path()) && !project.isRepeatedIn(word)) {
        if (word.startsWith("-D") || (index > 0 && words.get(index - 1).equals("-D"))) {
          definesMacro = true;
        } else if (FILE_ARGUMENT.matcher(word).matches()) {
          namesFiles = true;
        } else {
          return BOUND;
        }
      }
    }
    return (definesMacro || (namesFiles && !mapsFileNames))
            && words.stream().anyMatch(SOURCE_ARGUMENT.asMatchPredicate())
        ? NEEDS_PROBE
        : PORTABLE;
  }

  /** A map of a directory above the project would leave only a part of its path. */
  private static boolean isPortableMap(
      @Nullable String oldPrefix, @Nullable String newPrefix, ProjectDirectory project) {
    return oldPrefix != null
        && newPrefix != null
        && (project.containsPath(oldPrefix) || oldPrefix.startsWith("."))
        && !newPrefix.contains(project.path());
  }

  /** Returns the output of a task that is one compile. */
  private static Optional<String> findObjectFile(TaskPlan task) {
    return SimpleCommands.splitCommands(task.getCommand())
        .filter(commands -> commands.size() == 1)
        .map(List::getFirst)
        .filter(words -> words.contains("-c") && words.contains("-o"))
        .flatMap(words -> words.stream().skip(words.lastIndexOf("-o") + 1L).findFirst())
        .filter(file -> file.matches("[\\w./+@=,-]+"));
  }
}
