package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.ShellCommands.Command;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Judges a shell by the programs that its scripts start, which need not exist during the stop. It
 * takes two clock readings to measure a stop, so one call of one clock reader is harmless.
 */
final class HelperPrograms {
  private static final int MEASURING_READ_COUNT = 2;

  /** Bounds the work for one shell. A program beyond it counts as a clock reader. */
  private static final int MAX_EXAMINED_SCRIPT_COUNT = 32;

  private static final Pattern VARIABLE = Pattern.compile("\\$\\{(\\w+)}|\\$(\\w+)");
  private static final Pattern WRAPPER_ARGUMENT = Pattern.compile("(?s)-.*|\\w+=.*|[\\d.]+[smhd]?");
  private static final Set<String> WRAPPERS =
      Set.of("exec", "command", "builtin", "env", "nice", "nohup", "setsid", "timeout", "xargs");

  /** {@link ScriptText} finds their clock reads. {@code eval} is not among them. */
  private static final Set<String> BUILTINS =
      Set.of(
          """
          . : [ [[ alias bg break cd continue declare disown esac exit export fg for getopts hash
          jobs kill let local mapfile popd pushd pwd read readarray readonly return select set shift
          shopt source trap type typeset ulimit umask unset wait"""
              .split("\\s+", -1));

  private final StoppedProcess shell;
  private final Set<String> functionNames = new HashSet<>();
  private final Map<String, String> variables = new HashMap<>();
  private int examinedScriptCount;

  HelperPrograms(StoppedProcess shell) {
    this.shell = shell;
  }

  /** Takes the shell's script and those that it sources. */
  ClockUse findClockUse(List<ScriptText> scripts) {
    int readCount = 0;
    for (Command command : listCommands(scripts)) {
      readCount += countReads(command.words()) * (command.repeatable() ? MEASURING_READ_COUNT : 1);
      if (readCount >= MEASURING_READ_COUNT) {
        return new ClockUse.Possible(
            "may take a deadline from its command '%.80s'"
                .formatted(String.join(" ", command.words())));
      }
    }
    return ClockUse.NONE;
  }

  private List<Command> listCommands(List<ScriptText> scripts) {
    List<ShellCommands> parsed = scripts.stream().map(ScriptText::parseShellCommands).toList();
    for (ShellCommands script : parsed) {
      functionNames.addAll(script.functionNames());
      script.variables().forEach(variables::putIfAbsent);
    }
    return parsed.stream().flatMap(script -> script.commands().stream()).toList();
  }

  /** Returns how many clock readings one execution of {@code words} can contribute. */
  private int countReads(List<String> words) {
    if (words.isEmpty()) {
      return 0;
    }
    String name = words.getFirst();
    if (name.contains("$")) {
      name = expandWord(name).split(" ", -1)[0];
    }
    List<String> arguments = words.subList(1, words.size());
    if (BUILTINS.contains(name) || functionNames.contains(name)) {
      return 0;
    } else if (name.equals("eval")) {
      return MEASURING_READ_COUNT;
    } else if (WRAPPERS.contains(name.replaceFirst("^(/usr)?/bin/", ""))) {
      return countReads(arguments.stream().dropWhile(WRAPPER_ARGUMENT.asMatchPredicate()).toList());
    }
    return switch (ProgramKind.classifyExecutable(name.contains("/") ? name : "/usr/bin/" + name)) {
      case BUILD_TOOL, UTILITY, TIMEOUT -> 0;
      case AWK -> countAwkReads(arguments);
      case CMAKE -> arguments.contains("-E") || arguments.contains("--build") ? 0 : 1;
      case SHELL -> readArgumentScript(arguments).map(this::countShellReads).orElse(1);
      case PYTHON -> readArgumentScript(arguments).map(HelperPrograms::countPythonReads).orElse(1);
      case JVM, EVENT_LOOP -> 1;
      case OTHER -> findProgram(name).map(this::countProgramReads).orElse(1);
    };
  }

  private int countProgramReads(String path) {
    Optional<NativeFile> executable = NativeFile.readFile(shell.resolvePath(path));
    if (executable.isPresent()) {
      return NativeCode.isClockFree(executable.get()) ? 0 : 1;
    }
    return shell.readScript(path).map(this::countScriptReads).orElse(1);
  }

  private int countScriptReads(String source) {
    var script = new ScriptText(source);
    if (script.mayPassOnAlarm()) {
      return MEASURING_READ_COUNT;
    }
    String firstLine = source.lines().findFirst().orElse("");
    if (!firstLine.startsWith("#!") || firstLine.matches(".*\\b(sh|dash|bash)\\b.*")) {
      return countShellReads(script);
    }
    return firstLine.contains("python") ? countPythonReads(script) : 1;
  }

  private int countShellReads(ScriptText script) {
    boolean clockFree =
        ++examinedScriptCount <= MAX_EXAMINED_SCRIPT_COUNT
            && script.findShellClockUse().equals(ClockUse.NONE)
            && listCommands(List.of(script)).stream()
                .allMatch(command -> countReads(command.words()) == 0);
    return clockFree ? 0 : 1;
  }

  /** A program in the arguments is part of the shell's script, which has been searched. */
  private int countAwkReads(List<String> arguments) {
    for (int index = 0; index < arguments.size(); index++) {
      String argument = arguments.get(index);
      if (argument.startsWith("-f")) {
        boolean separate = argument.equals("-f") && index + 1 < arguments.size();
        String path = separate ? arguments.get(index + 1) : argument.substring("-f".length());
        if (shell
            .readScript(expandWord(path))
            .filter(text -> new ScriptText(text).findShellClockUse().equals(ClockUse.NONE))
            .isEmpty()) {
          return 1;
        }
      }
    }
    return 0;
  }

  private static int countPythonReads(ScriptText script) {
    return script.findPythonClockUse().equals(ClockUse.NONE) ? 0 : 1;
  }

  /** Returns the script that {@code arguments} give to an interpreter. */
  private Optional<ScriptText> readArgumentScript(List<String> arguments) {
    for (int index = 0; index < arguments.size(); index++) {
      String argument = arguments.get(index);
      if (argument.matches("-[a-zA-Z]*c") && index + 1 < arguments.size()) {
        return Optional.of(new ScriptText(arguments.get(index + 1)));
      } else if (!argument.startsWith("-")) {
        return shell.readScript(expandWord(argument)).map(ScriptText::new);
      }
    }
    return Optional.empty();
  }

  private Optional<String> findProgram(String name) {
    Stream<String> paths =
        name.contains("/")
            ? Stream.of(name)
            : Stream.of(expandWord("$PATH").split(":", -1)).map(prefix -> prefix + "/" + name);
    try {
      return paths.filter(path -> Files.isRegularFile(shell.resolvePath(path))).findFirst();
    } catch (InvalidPathException _) {
      return Optional.empty();
    }
  }

  /** Expands the script's variables, and then those of the shell's initial environment. */
  private String expandWord(String word) {
    String assigned =
        VARIABLE
            .matcher(word)
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        variables.getOrDefault(
                            match.group().replaceAll("[${}]", ""), match.group())));
    return Scripts.expandVariables(assigned, shell);
  }
}
