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
          "(?:-W[ap],(?:.*,)?)?--?f?(?<kind>file|debug|macro)-prefix-map(?:=(?<old>[^=]*)=(?<new>.*))?.*",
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

  /** With these, Clang stores a hash or a suffix of the source's path. */
  private static final Pattern PATH_ENCODING_OPTION =
      Pattern.compile("-fsanitize.*(hwaddress|strip-path-components).*");

  private static final Pattern RELATIVE_SYSTEM_DIRECTORY =
      Pattern.compile("(-isystem|-idirafter|-isysroot|--sysroot=?)(?![ \"']*+/)");

  /** {@code task} must be cacheable. */
  public static CommandPortability classifyTask(TaskPlan task, ProjectDirectory project) {
    List<List<String>> commands = SimpleCommands.splitCommands(task.getCommand()).orElse(List.of());
    List<String> fileWords = List.of(task.getEdge().getResponseFileContent().split("[\\s'\"]+"));
    // A later tool could hide a path in an object that the command then deletes.
    if (commands.stream().filter(PureEdges::isTool).count() > 1
        && commands.stream().anyMatch(CommandPortability::hasSourceArgument)) {
      return BOUND;
    }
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
   * of such a {@code task} is shared only among projects whose paths have the same length, after a
   * probe.
   */
  public static boolean dependsOnPathLength(TaskPlan task) {
    return RELATIVE_SYSTEM_DIRECTORY.matcher(task.getCommand()).find()
        || RELATIVE_SYSTEM_DIRECTORY.matcher(task.getEdge().getResponseFileContent()).find();
  }

  /**
   * Returns a command that only preprocesses the source of a task that {@link #NEEDS_PROBE}. It
   * exits with 0 if the compiler gets neither the path nor a way to ask for it. In Clang, the name
   * of an unnamed type in {@code __PRETTY_FUNCTION__} is such a way.
   */
  public static Optional<String> formatProbe(TaskPlan task, ProjectDirectory project) {
    return findObjectFile(task)
        .map(
            file ->
                "test -z \"$(%s -w -E -P || echo failed)\" && { grep -qaF -e %s -e __builtin_FILE -e __builtin_source_location -e __PRETTY_FUNCTION__ -- %s; test $? = 1; }"
                    .formatted(task.getCommand(), project.path(), file));
  }

  private static CommandPortability classifyTool(
      List<String> words, TaskPlan task, ProjectDirectory project) {
    boolean mapsFileNames = false;
    boolean namesFiles =
        dependsOnPathLength(task)
            || task.getEnvironmentMap().values().stream()
                .anyMatch(value -> value.contains(project.path()));
    boolean definesMacro = false;
    for (int index = 0; index < words.size(); index++) {
      String word = words.get(index);
      Matcher map = PREFIX_MAP.matcher(word);
      if (PATH_ENCODING_OPTION.matcher(word).matches()) {
        return BOUND;
      } else if (word.contains("-prefix-map") && map.matches()) {
        if (!isPortableMap(map.group("old"), map.group("new"), project)) {
          return BOUND;
        }
        // GNU Fortran does not apply a map to __FILE__.
        mapsFileNames |=
            !words.getFirst().matches(".*(gfortran|f95)[^/]*")
                && !map.group("kind").equals("debug")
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
    return (definesMacro || (namesFiles && !mapsFileNames)) && hasSourceArgument(words)
        ? NEEDS_PROBE
        : PORTABLE;
  }

  private static boolean hasSourceArgument(List<String> words) {
    return PurePrograms.isCompilerOrLinker(words.getFirst())
        && words.stream().anyMatch(SOURCE_ARGUMENT.asMatchPredicate());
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
