package dev.freezeframe.ninja.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Finds the scripts that commands start, and the variables that those inherit. */
final class CommandScripts {
  /** {@code variableNames} are those that it reads without having assigned them. */
  record Script(Path file, Set<String> variableNames) {}

  private enum Role {
    /** The next word is no script. */
    ARGUMENT,
    /** The next word is a program, which may start with "#!". */
    PROGRAM,
    SHELL_SCRIPT,
    OTHER_SCRIPT
  }

  private record Invocation(Path file, Role role) {}

  private static final Pattern WORD = Pattern.compile("[;&|(\\n]|[^\\s;&|()<>]+");
  private static final Pattern SHELL = Pattern.compile("(.*/)?(ba|da|z)?sh");
  private static final Pattern INTERPRETER =
      Pattern.compile("(.*/)?(python[\\d.]*|perl|ruby|node)|-P");
  private static final Pattern COMMAND_PREFIX = Pattern.compile("[;&|(\\n]|(.*/)?env");
  private static final Pattern SHELL_HEADER = Pattern.compile("#!.*\\b(ba|da|z)?sh\\b");
  private static final Pattern COMMENT_LINE = Pattern.compile("(?m)^[ \\t]*#.*");

  /** How Python, Perl, Ruby, Node.js and CMake read a variable. An assignment is no read. */
  private static final Pattern LOOKUP =
      Pattern.compile(
          "(?<!set\\()\\b(?:(?:environ|getenv|ENV)(?:\\.get)?[(\\[{]\\s*[\"']?|process\\.env\\.)([A-Za-z_]\\w*+)(?![\"']?[\\]}]? += )");

  private static final long MAX_SCRIPT_BYTES = 4 << 20;

  private final Path buildDirectory;
  private final Predicate<String> isRelevantName;
  private final Map<Invocation, Optional<Script>> scripts = new HashMap<>();

  CommandScripts(Path buildDirectory, Predicate<String> isRelevantName) {
    this.buildDirectory = buildDirectory;
    this.isRelevantName = isRelevantName;
  }

  /** Returns the existing scripts that {@code command} names as a program or to an interpreter. */
  List<Script> listScripts(String command) {
    List<Script> found = new ArrayList<>();
    Path directory = buildDirectory;
    Role role = Role.PROGRAM;
    String previous = "";
    for (var words = WORD.matcher(command); words.find(); ) {
      String word = words.group().replace("\"", "").replace("'", "");
      try {
        if (previous.equals("cd")) {
          directory = directory.resolve(word);
        } else if (role != Role.ARGUMENT && (role != Role.PROGRAM || word.contains("/"))) {
          scripts
              .computeIfAbsent(
                  new Invocation(directory.resolve(word).normalize(), role), this::readScript)
              .ifPresent(found::add);
        }
      } catch (InvalidPathException _) {
        // The word names no file.
      }
      role = getNextRole(word, role);
      previous = word;
    }
    return found;
  }

  private static Role getNextRole(String word, Role role) {
    if (COMMAND_PREFIX.matcher(word).matches()) {
      return Role.PROGRAM;
    }
    if (SHELL.matcher(word).matches()) {
      return Role.SHELL_SCRIPT;
    }
    if (INTERPRETER.matcher(word).matches()) {
      return Role.OTHER_SCRIPT;
    }
    return word.startsWith("-") || word.contains("=") ? role : Role.ARGUMENT;
  }

  private Optional<Script> readScript(Invocation invocation) {
    Path file = invocation.file();
    try {
      if (!Files.isRegularFile(file) || Files.size(file) > MAX_SCRIPT_BYTES) {
        return Optional.empty();
      }
      String text = Files.readString(file, ISO_8859_1);
      if (invocation.role() == Role.PROGRAM && !text.startsWith("#!")) {
        return Optional.empty();
      }
      boolean isShellScript =
          invocation.role() == Role.SHELL_SCRIPT || SHELL_HEADER.matcher(text).lookingAt();
      String code = COMMENT_LINE.matcher(text).replaceAll("");
      Set<String> names = new TreeSet<>();
      (isShellScript ? ClientEnvironment.REFERENCE : LOOKUP)
          .matcher(code)
          .results()
          .forEach(reference -> names.add(reference.group(1)));
      names.removeIf(
          name ->
              !isRelevantName.test(name)
                  || (isShellScript && ClientEnvironment.isAssigned(name, code)));
      return Optional.of(new Script(file, names));
    } catch (IOException _) {
      // The task reports an unreadable script.
      return Optional.empty();
    }
  }
}
