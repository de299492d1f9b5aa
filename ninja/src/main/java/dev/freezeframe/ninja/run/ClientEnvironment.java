package dev.freezeframe.ninja.run;

import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The variables that the commands would inherit under {@code ninja}. Tasks do not get all of them,
 * because they hold secrets that every user could read, and differ between otherwise equal builds.
 */
public record ClientEnvironment(Map<String, String> variables) {
  /** The value of an {@code --env} option without one. No variable can contain this character. */
  public static final String INHERITED_VALUE = "\0";

  /** Compilers, linkers, and the {@code make} or {@code configure} of a nested build read these. */
  private static final Set<String> TOOLCHAIN_NAMES =
      Set.of(
          "SOURCE_DATE_EPOCH",
          "CPATH",
          "C_INCLUDE_PATH",
          "CPLUS_INCLUDE_PATH",
          "OBJC_INCLUDE_PATH",
          "LIBRARY_PATH",
          "LD_RUN_PATH",
          "COMPILER_PATH",
          "GCC_EXEC_PREFIX",
          "CCC_OVERRIDE_OPTIONS",
          "CC",
          "CXX",
          "CFLAGS",
          "CXXFLAGS",
          "CPPFLAGS",
          "LDFLAGS",
          "RUSTFLAGS",
          "GOFLAGS");

  /** A task's worker or shell, or this client's launcher, sets these. A task has its own /tmp. */
  private static final Pattern PROVIDED_NAME =
      Pattern.compile(
          "PATH|TMPDIR|PWD|OLDPWD|SHLVL|_|LC_ALL|PYTHONDONTWRITEBYTECODE|SCCACHE_SERVER_UDS|FREEZEFRAME_\\w+");

  /**
   * They describe the login session, and many scripts mention them without an effect on outputs.
   */
  private static final Pattern SESSION_NAME =
      Pattern.compile(
          "HOME|USER|LOGNAME|HOSTNAME|SHELL|TERM|DISPLAY|COLUMNS|LINES|LANG|LANGUAGE|LC_\\w+");

  static final Pattern REFERENCE = Pattern.compile("\\$\\{?([A-Za-z_]\\w*)");

  /** Returns the variables of every task, given the {@code --env} options. */
  public Map<String, String> createTaskEnvironment(Map<String, String> options) {
    Map<String, String> environment = new HashMap<>(variables);
    environment.keySet().retainAll(TOOLCHAIN_NAMES);
    options.forEach(
        (name, value) -> {
          String resolved = value.equals(INHERITED_VALUE) ? variables.get(name) : value;
          if (resolved == null) {
            throw new InvalidWorkflowException(
                "--env %s has no value, and the variable is not set".formatted(name));
          }
          environment.put(name, resolved);
        });
    return environment;
  }

  /**
   * Refuses a task whose command, or a script that it starts, reads a variable which it would have
   * inherited, but does not get.
   */
  void checkReferences(List<TaskPlan> tasks, Path buildDirectory) {
    CommandScripts scripts =
        new CommandScripts(
            buildDirectory, name -> isSet(name) && !SESSION_NAME.matcher(name).matches());
    for (TaskPlan task : tasks) {
      String command = task.getCommand();
      if (command.indexOf('$') >= 0) {
        for (Matcher reference = REFERENCE.matcher(command); reference.find(); ) {
          checkReference(task, reference.group(1), "the command");
        }
      }
      // A cacheable command starts only compilers, archivers and linkers.
      if (!task.getCacheable()) {
        for (CommandScripts.Script script : scripts.listScripts(command)) {
          script
              .variableNames()
              .forEach(name -> checkReference(task, name, "the script " + script.file()));
        }
      }
    }
  }

  private void checkReference(TaskPlan task, String name, String reader) {
    if (isSet(name)
        && !task.containsEnvironment(name)
        && !PROVIDED_NAME.matcher(name).matches()
        && !isAssigned(name, task.getCommand())) {
      throw new InvalidWorkflowException(
          "%s of \"%s\" uses $%s, which is set here but not in tasks. Pass --env %3$s to use this value, or --env %3$s= for an empty one"
              .formatted(reader, task.getName(), name));
    }
  }

  private boolean isSet(String name) {
    return !variables.getOrDefault(name, "").isEmpty();
  }

  /** Returns whether {@code command} gives the variable a value of its own. */
  static boolean isAssigned(String name, String command) {
    return Pattern.compile(
            "(^|[\\s;&|(])(%s=(?!\\S*\\$\\{?%1$s\\b)|(for|read) %1$s\\b)".formatted(name))
        .matcher(command)
        .find();
  }
}
