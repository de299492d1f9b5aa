package dev.freezeframe.worker.disturbance;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the script that an interpreter executes, and judges the interpreter by it. */
final class Scripts {
  private static final ClockUse UNREADABLE =
      new ClockUse.Possible("may read a clock: the worker cannot find its script");

  private static final Pattern SOURCE_COMMAND =
      Pattern.compile("(?m)(?:^|[;&|({]|\\b(?:then|do|else) )[ \\t]*(?:\\.|source) +([^\\s;&|)]+)");
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{?(\\w+)}?");

  /** The descriptors on which dash and bash keep their script open. */
  private static final List<Integer> SCRIPT_DESCRIPTORS = List.of(10, 255);

  private final String command;
  private final List<StoppedProcess> processes;

  Scripts(String command, List<StoppedProcess> processes) {
    this.command = command;
    this.processes = processes;
  }

  /** The shell that began the task's command may have replaced itself since. */
  ClockUse findCommandClockUse() {
    return new ScriptText(command).findShellClockUse();
  }

  ClockUse findShellClockUse(StoppedProcess shell) {
    if (findParent(shell).filter(parent -> isSubshell(shell, parent)).isPresent()) {
      return ClockUse.NONE;
    }
    return listShellScripts(shell).stream()
        .map(script -> script.map(ScriptText::findShellClockUse).orElse(UNREADABLE))
        .filter(use -> !use.equals(ClockUse.NONE))
        .findFirst()
        .orElse(ClockUse.NONE);
  }

  /** Returns the shell's script and those that it sources. An unreadable one is empty. */
  List<Optional<ScriptText>> listShellScripts(StoppedProcess shell) {
    List<Optional<ScriptText>> scripts = new ArrayList<>();
    scripts.add(readShellScript(shell).map(ScriptText::new));
    Set<String> sourcedPaths = new HashSet<>();
    for (int index = 0; index < scripts.size(); index++) {
      scripts.get(index).stream()
          .flatMap(script -> script.listMatches(SOURCE_COMMAND))
          .map(match -> expandWord(match.group(1), shell))
          .filter(sourcedPaths::add)
          .forEach(path -> scripts.add(shell.readScript(path).map(ScriptText::new)));
    }
    return scripts;
  }

  ClockUse findPythonClockUse(StoppedProcess python) {
    return readPythonScript(python)
        .map(script -> new ScriptText(script).findPythonClockUse())
        .orElse(UNREADABLE);
  }

  static ClockUse findAwkClockUse(StoppedProcess awk) {
    List<String> arguments = awk.readArguments();
    int optionIndex = arguments.indexOf("-f");
    return (optionIndex < 0 || optionIndex + 1 == arguments.size()
            ? Optional.of(String.join("\n", arguments))
            : awk.readScript(arguments.get(optionIndex + 1)))
        .map(script -> new ScriptText(script).findShellClockUse())
        .orElse(UNREADABLE);
  }

  private static boolean isSubshell(StoppedProcess shell, StoppedProcess parent) {
    return parent.getKind() == ProgramKind.SHELL
        && parent.readArguments().equals(shell.readArguments());
  }

  private Optional<String> readShellScript(StoppedProcess shell) {
    List<String> arguments = shell.readArguments();
    for (int index = 1; index < arguments.size(); index++) {
      String argument = arguments.get(index);
      if (argument.matches("-[a-zA-Z]*c[a-zA-Z]*")) {
        return Optional.of(String.join("\n", arguments.subList(index, arguments.size())));
      } else if (argument.matches("[-+][a-zA-Z]*[oO]")) {
        index++;
      } else if (argument.matches("-[a-zA-Z]*s[a-zA-Z]*")) {
        break;
      } else if (!argument.matches("[-+].*")) {
        return shell.readScript(findOpenScript(shell, argument).orElse(argument));
      }
    }
    return readHereDocuments(shell);
  }

  /** The shell may have found its script on the path, or left the directory that contains it. */
  private static Optional<String> findOpenScript(StoppedProcess shell, String argument) {
    String fileName = argument.substring(argument.lastIndexOf('/') + 1);
    return SCRIPT_DESCRIPTORS.stream()
        .map(shell::readDescriptorTarget)
        .filter(target -> target.endsWith("/" + fileName))
        .findFirst();
  }

  private Optional<String> readPythonScript(StoppedProcess python) {
    List<String> arguments = python.readArguments();
    for (int index = 1; index < arguments.size(); index++) {
      String argument = arguments.get(index);
      if (argument.matches("-[a-zA-Z]*c") && index + 1 < arguments.size()) {
        return Optional.of(arguments.get(index + 1));
      } else if (argument.matches("-[WX]")) {
        index++;
      } else if (argument.equals("-")) {
        break;
      } else if (argument.matches("(?s)-[bBdEIOPqsSuvx]*[cm].*")) {
        return Optional.empty();
      } else if (!argument.startsWith("-")) {
        return python.readScript(argument);
      }
    }
    return readHereDocuments(python);
  }

  /** A script on standard input is part of the script that has started its interpreter. */
  private Optional<String> readHereDocuments(StoppedProcess interpreter) {
    return findParent(interpreter)
        .filter(parent -> parent.getKind() == ProgramKind.SHELL)
        .map(this::readShellScript)
        .orElse(Optional.of(command))
        .filter(script -> script.contains("<<"));
  }

  private Optional<StoppedProcess> findParent(StoppedProcess child) {
    return processes.stream().filter(process -> process.getPid() == child.getParentPid()).findAny();
  }

  /** Removes quotes, and expands the variables of the shell's initial environment. */
  private static String expandWord(String word, StoppedProcess shell) {
    return VARIABLE
        .matcher(word.replaceAll("[\"']", ""))
        .replaceAll(
            match ->
                Matcher.quoteReplacement(shell.readVariable(match.group(1)).orElse(match.group())));
  }
}
