package dev.freezeframe.action;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the commands of edges that start a compiler. */
public final class CompilerCommands {
  /** The start of a simple command: optionally ccache, and then the program. */
  private static final Pattern PROGRAM =
      Pattern.compile(
          "(?<start>^ *| && +)(?<launcher>(?:[\\w./+-]*/)?ccache +)?(?<program>[\\w./+-]+)(?= )");

  /** Unlike a linker or an assembler, these take {@code -ffile-prefix-map}. */
  private static final Pattern DRIVER =
      Pattern.compile(".*\\b(cc|c\\+\\+|gcc|g\\+\\+|clang|clang\\+\\+|gfortran|f95)(-[\\d.]+)?");

  private CompilerCommands() {}

  /** Returns {@code command} without ccache, whose hits no observation would describe. */
  public static String removeLauncher(String command) {
    return command.contains("ccache") ? rewritePrograms(command, false, "") : command;
  }

  /** Makes the compilers in {@code command} name {@code project} as if it were at {@code path}. */
  public static String addPrefixMaps(String command, ProjectDirectory project, String path) {
    // Before version 13, GCC passes only the second one to the assembler.
    String options =
        " -ffile-prefix-map=%1$s=%2$s -fdebug-prefix-map=%1$s=%2$s".formatted(project.path(), path);
    return rewritePrograms(command, true, options);
  }

  private static String rewritePrograms(String command, boolean keepsLauncher, String options) {
    List<List<String>> commands = SimpleCommands.splitCommands(command).orElse(List.of());
    // Otherwise an operator is quoted, or the command is not simple.
    if (commands.size() != command.split("&&", -1).length) {
      return command;
    }
    return PROGRAM
        .matcher(command)
        .replaceAll(
            match -> {
              String program = match.group("program");
              boolean isCompiler =
                  PurePrograms.isCompilerOrLinker(program) && DRIVER.matcher(program).matches();
              String text = keepsLauncher ? match.group() : match.group("start") + program;
              return Matcher.quoteReplacement(isCompiler ? text + options : match.group());
            });
  }
}
