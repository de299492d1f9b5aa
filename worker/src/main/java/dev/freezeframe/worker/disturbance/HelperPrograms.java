package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.ShellCommands.Command;
import java.io.IOException;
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
 * Judges an interpreter by the programs that its scripts start, which need not exist during the
 * stop. It takes two clock readings to measure a stop, so one call of one clock reader is harmless.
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

  /** They start commands that their arguments do not show. */
  static final Pattern BUILD_DRIVER = Pattern.compile("(.*/)?(g?make|ninja)");

  private final StoppedProcess shell;
  private final List<StoppedProcess> processes;
  private final boolean countsTimeouts;
  private final Set<String> functionNames = new HashSet<>();
  private final Map<String, String> variables = new HashMap<>();
  private int examinedScriptCount;

  private boolean mayPassOnAlarm;
  private boolean tracerFound;
  private final Set<NativeFile> ptraceImporters = new HashSet<>();

  HelperPrograms(StoppedProcess shell, List<StoppedProcess> processes) {
    this(shell, processes, /* countsTimeouts= */ false);
  }

  /** With {@code countsTimeouts}, whatever can start a timeout counts as a clock reader. */
  HelperPrograms(StoppedProcess shell, List<StoppedProcess> processes, boolean countsTimeouts) {
    this.processes = processes;
    this.shell = shell;
    this.countsTimeouts = countsTimeouts;
  }

  /** Any call in a Python script can be repeated, so one clock reader among its commands counts. */
  ClockUse findPythonClockUse(ScriptText script) {
    ClockUse ownUse = script.findPythonClockUse();
    return ownUse.equals(ClockUse.NONE)
            && !script.listPythonCommands().stream().allMatch(this::isClockFree)
        ? new ClockUse.Possible("may take a deadline from a program that its script starts")
        : ownUse;
  }

  /** Takes the shell's script and those that it sources. */
  ClockUse findClockUse(List<ScriptText> scripts) {
    int readCount = 0;
    for (Command command : listCommands(scripts)) {
      readCount += countReads(command.words()) * (command.repeatable() ? MEASURING_READ_COUNT : 1);
      if (readCount >= MEASURING_READ_COUNT || mayPassOnAlarm) {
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
    } else if (countsTimeouts
        && (BUILD_DRIVER.matcher(name).matches() || arguments.contains("--build"))) {
      return 1;
    } else if (WRAPPERS.contains(name.replaceFirst("^(/usr)?/bin/", ""))) {
      return countsTimeouts && name.endsWith("timeout")
          ? 1
          : countReads(arguments.stream().dropWhile(WRAPPER_ARGUMENT.asMatchPredicate()).toList());
    }
    return switch (classifyProgram(name)) {
      case BUILD_TOOL, UTILITY, TIMEOUT -> 0;
      case AWK -> countAwkReads(arguments);
      case CMAKE -> arguments.contains("-E") || arguments.contains("--build") ? 0 : 1;
      case SHELL -> readArgumentScript(arguments).map(this::countShellReads).orElse(1);
      case PYTHON -> readArgumentScript(arguments).map(this::countPythonReads).orElse(1);
      case JVM, EVENT_LOOP -> 1;
      case OTHER -> findProgram(name).map(path -> countProgramReads(path, arguments)).orElse(1);
    };
  }

  private ProgramKind classifyProgram(String name) {
    return findProgram(name)
        .map(
            path -> ProgramKind.classifyExecutable(unifyProgramPath(path), shell.resolvePath(path)))
        .orElseGet(
            () -> ProgramKind.classifySystemPath(name.contains("/") ? name : "/usr/bin/" + name));
  }

  /** The search path may reach the system's programs through a link to their directory. */
  private String unifyProgramPath(String path) {
    String systemPath = "/usr/bin/" + path.substring(path.lastIndexOf('/') + 1);
    try {
      if (Files.isSameFile(shell.resolvePath(path), shell.resolvePath(systemPath))) {
        return systemPath;
      }
    } catch (IOException _) {
      // The system has no such program.
    }
    return path.replaceAll("//+", "/");
  }

  private int countProgramReads(String path, List<String> arguments) {
    Optional<NativeFile> executable = NativeFile.readFile(shell.resolvePath(path));
    if (executable.isPresent()) {
      executable.filter(NativeFile::importsPtrace).ifPresent(ptraceImporters::add);
      mayPassOnAlarm |=
          (executable.get().mayPassOnAlarm() && namesExistingProcess(arguments))
              || readArgumentScript(arguments).filter(ScriptText::mayPassOnAlarm).isPresent();
      return NativeCode.isClockFree(executable.get()) ? 0 : 1;
    }
    return shell.readScript(path).map(this::countScriptReads).orElse(1);
  }

  /** Programs such as git import what a wrapper does, but no process takes their arguments. */
  private boolean namesExistingProcess(List<String> arguments) {
    Set<String> names = new HashSet<>();
    for (String argument : arguments) {
      if (argument.matches("\\$\\{?[@*].*")) {
        return true;
      }
      names.add(getFileName(expandWord(argument).split(" ", -1)[0]));
    }
    // A script follows the name of its interpreter.
    return processes.stream()
        .flatMap(process -> process.readArguments().stream().limit(2))
        .anyMatch(word -> !word.startsWith("-") && names.contains(getFileName(word)));
  }

  private static String getFileName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private int countScriptReads(String source) {
    var script = new ScriptText(source);
    mayPassOnAlarm |= script.mayPassOnAlarm();
    tracerFound |= script.namesTracer();
    String firstLine = source.lines().findFirst().orElse("");
    if (!firstLine.startsWith("#!") || firstLine.matches(".*\\b(sh|dash|bash)\\b.*")) {
      return countShellReads(script);
    }
    return firstLine.contains("python") ? countPythonReads(script) : 1;
  }

  private int countShellReads(ScriptText script) {
    return isClockFree(script) ? 0 : 1;
  }

  /**
   * Returns whether {@code script}, or a script or program that it names, uses a tracer. {@code
   * traceeProgram} does not count, because a process cannot trace itself.
   */
  boolean namesTracer(ScriptText script, Optional<NativeFile> traceeProgram) {
    var _ = isClockFree(script);
    traceeProgram.ifPresent(ptraceImporters::remove);
    return tracerFound || !ptraceImporters.isEmpty();
  }

  /** Judges a shell script that no process is executing, together with those that it sources. */
  boolean isClockFree(ScriptText script) {
    if (++examinedScriptCount > MAX_EXAMINED_SCRIPT_COUNT) {
      return false;
    }
    mayPassOnAlarm |= script.mayPassOnAlarm();
    tracerFound |= script.namesTracer();
    boolean clockFree =
        script.findShellClockUse().equals(ClockUse.NONE)
            && !(countsTimeouts && script.mayStartTimeout());
    // A command after the first clock reader can still pass on an alarm.
    for (Command command : listCommands(List.of(script))) {
      List<String> words = command.words();
      clockFree &=
          (words.size() > 1 && List.of(".", "source").contains(words.getFirst()))
              ? shell
                  .readScript(expandWord(words.get(1)))
                  .filter(sourced -> isClockFree(new ScriptText(sourced)))
                  .isPresent()
              : countReads(words) == 0;
    }
    return clockFree;
  }

  /** A program in the arguments is part of the shell's script, which has been searched. */
  private int countAwkReads(List<String> arguments) {
    boolean clockFree =
        AwkArguments.listProgramFiles(arguments).stream()
            .allMatch(
                path ->
                    shell
                        .readScript(expandWord(path))
                        .filter(
                            text -> new ScriptText(text).findShellClockUse().equals(ClockUse.NONE))
                        .isPresent());
    return clockFree ? 0 : 1;
  }

  private int countPythonReads(ScriptText script) {
    tracerFound |= script.namesTracer();
    mayPassOnAlarm |= script.mayPassOnAlarm();
    return findPythonClockUse(script).equals(ClockUse.NONE) ? 0 : 1;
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
