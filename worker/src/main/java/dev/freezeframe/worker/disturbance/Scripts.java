package dev.freezeframe.worker.disturbance;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the script that an interpreter executes, and judges the interpreter by it. */
final class Scripts {
  private static final ClockUse UNREADABLE =
      new ClockUse.Possible("may read a clock: the worker cannot find its script");

  private static final Pattern SOURCE_COMMAND =
      Pattern.compile("(?m)(?:^|[;&|({]|\\b(?:then|do|else) )[ \\t]*(?:\\.|source) +([^\\s;&|)]+)");
  private static final Pattern OUTPUT_CAPTURE = Pattern.compile("[|>`]|[$<]\\(");
  private static final Pattern DATE_COMMAND = Pattern.compile("(?m)((?:^|[;&]) *)date(?=[ ;&]|$)");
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
    return new ScriptText(removeLoggedDates(command)).findShellClockUse();
  }

  ClockUse findShellClockUse(StoppedProcess shell) {
    if (findParent(shell).filter(parent -> isSubshell(shell, parent)).isPresent()) {
      return ClockUse.NONE;
    }
    List<Optional<ScriptText>> scripts = listShellScripts(shell);
    return scripts.stream()
        .map(script -> script.map(ScriptText::findShellClockUse).orElse(UNREADABLE))
        .filter(use -> !use.equals(ClockUse.NONE))
        .findFirst()
        .orElseGet(
            () ->
                new HelperPrograms(shell, processes)
                    .findClockUse(scripts.stream().flatMap(Optional::stream).toList()));
  }

  /** The command is searched from the first process, which may have replaced its shell. */
  boolean namesTracer(Optional<NativeFile> traceeProgram) {
    return processes.stream()
            .limit(1)
            .anyMatch(
                process ->
                    new HelperPrograms(process, processes)
                        .namesTracer(new ScriptText(command), traceeProgram))
        || processes.stream().anyMatch(process -> hasScriptWithTracer(process, traceeProgram));
  }

  private boolean hasScriptWithTracer(StoppedProcess process, Optional<NativeFile> traceeProgram) {
    return switch (process.getKind()) {
      case SHELL ->
          listShellScripts(process).stream()
              .flatMap(Optional::stream)
              .anyMatch(
                  script ->
                      new HelperPrograms(process, processes).namesTracer(script, traceeProgram));
      case PYTHON ->
          readPythonScript(process)
              .map(ScriptText::new)
              .filter(ScriptText::namesTracer)
              .isPresent();
      default -> false;
    };
  }

  /** Without a pipe, a redirection or a substitution, the output of a command goes to the log. */
  private static String removeLoggedDates(String command) {
    return OUTPUT_CAPTURE.matcher(command).find()
        ? command
        : DATE_COMMAND.matcher(command).replaceAll("$1:");
  }

  /** Returns the shell's script and those that it sources. An unreadable one is empty. */
  List<Optional<ScriptText>> listShellScripts(StoppedProcess shell) {
    List<Optional<ScriptText>> scripts = new ArrayList<>();
    scripts.add(
        readShellScript(shell)
            .map(script -> new ScriptText(script.replace(command, removeLoggedDates(command)))));
    if (shell.getExecutablePath().endsWith("/bash")) {
      shell
          .readVariable("BASH_ENV")
          .ifPresent(path -> scripts.add(shell.readScript(path).map(ScriptText::new)));
      shell
          .listEnvironment()
          .filter(entry -> entry.startsWith("BASH_FUNC_"))
          .map(entry -> entry.substring("BASH_FUNC_".length()).replaceFirst("%%=", ""))
          .forEach(function -> scripts.add(Optional.of(new ScriptText(function))));
    }
    Set<String> sourcedPaths = new HashSet<>();
    for (int index = 0; index < scripts.size(); index++) {
      scripts.get(index).stream()
          .flatMap(script -> script.listMatches(SOURCE_COMMAND))
          .map(match -> expandVariables(match.group(1).replaceAll("[\"']", ""), shell))
          .filter(sourcedPaths::add)
          .forEach(path -> scripts.add(shell.readScript(path).map(ScriptText::new)));
    }
    return scripts;
  }

  ClockUse findPythonClockUse(StoppedProcess python) {
    return readPythonScript(python)
        .map(
            script ->
                new HelperPrograms(python, processes).findPythonClockUse(new ScriptText(script)))
        .orElse(UNREADABLE);
  }

  static ClockUse findAwkClockUse(StoppedProcess awk) {
    List<String> arguments = awk.readArguments();
    return Stream.concat(
            arguments.stream().skip(1).map(Optional::of),
            AwkArguments.listProgramFiles(arguments).stream().map(awk::readScript))
        .map(
            script ->
                script.map(text -> new ScriptText(text).findShellClockUse()).orElse(UNREADABLE))
        .filter(use -> !use.equals(ClockUse.NONE))
        .findFirst()
        .orElse(ClockUse.NONE);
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
        return Optional.of(String.join("\n: ", arguments.subList(index + 1, arguments.size())));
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

  /** Expands the variables of the shell's initial environment. */
  static String expandVariables(String word, StoppedProcess shell) {
    return VARIABLE
        .matcher(word)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(shell.readVariable(match.group(1)).orElse(match.group())));
  }
}
