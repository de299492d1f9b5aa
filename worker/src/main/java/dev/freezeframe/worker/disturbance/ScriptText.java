package dev.freezeframe.worker.disturbance;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches the text of a script for its use of clocks and traps. A false match costs only a rerun.
 */
final class ScriptText {
  private static final Pattern TRACER_NAME =
      Pattern.compile(
          "\\b(ptrace|gdb|gdbserver|lldb|[ls]trace|[gp]stack|gcore|eu-stack|py-spy)\\b");

  private static final Pattern COMMENT_LINE = Pattern.compile("(?m)^[ \\t]*#.*$");

  /** Also in other languages, because a shell script can contain their programs. */
  private static final String CLOCK_CALL =
      """
      \\b(time|times|monotonic|perf_counter|clock_gettime|gettimeofday|localtime|gmtime|strftime
         |systime|now|utcnow|today)(_ns)?\\(
      | \\b(alarm|setitimer)\\b[\\ (] | /proc/uptime
      """;

  private static final Pattern SHELL_CLOCK_USE =
      Pattern.compile(
          CLOCK_CALL
              + """
              | (?<![\\w./-])((/usr)?/bin/)?(?<!to\\ |of\\ )(date|uptime)(?![\\w./=-])
              | \\b(SECONDS|EPOCHSECONDS|EPOCHREALTIME|TMOUT|TIMEFORMAT|etimes)\\b
              | %\\([^)\\n]*\\)T | \\bread\\ ([^;&|\\n]{0,80}\\ )?-[a-z]*t
              | \\ -([acm]min|newer[aBcm]t)\\b | \\btrap\\ [^\\n]{0,200}ALRM\\b
              | \\bsrand\\(\\ *\\) | \\|&?\\ *getline\\b | (?<![\\w.])system\\( | @include\\b
              """,
          Pattern.COMMENTS);

  private static final Pattern PYTHON_CLOCK_USE =
      Pattern.compile(
          CLOCK_CALL
              + """
              | (?<![\\w.])time\\.(?!sleep\\b)\\w+ | \\bimport\\ [\\w,\\ ]*\\btime\\ as\\b
              | \\bfrom\\ time\\ import\\ (?!sleep\\ *([;\\#\\r\\n]|$))
              """,
          Pattern.COMMENTS);

  /** The library implements these timeouts by reading a clock. That of the task API does not. */
  private static final Pattern PYTHON_TIMEOUT =
      Pattern.compile(
          "(?<!receive\\()\\btimeout *=|settimeout|defaulttimeout|\\.wait\\( *[^) ]"
              + "|\\.communicate\\([^)]*,|__import__|\\b(exec|eval)\\("
              + "|[\"']timeout[\"'] *[:\\]]|[(,]\\s*\\*\\*");

  private static final Pattern TIMEOUT_COMMAND = Pattern.compile("(?<![\\w.-])timeout +[-\\d$\"']");
  private static final Pattern KILL_COMMAND = Pattern.compile("\\bp?kill\\b");
  private static final Pattern ALARM_CALL = Pattern.compile("\\b(u?alarm|setitimer)\\b[ (]");

  private static final Pattern TRAP_COMMAND = Pattern.compile("\\btrap\\s");

  /**
   * The name can be in a variable. The number counts only among the conditions of a {@code trap},
   * which follow its action.
   */
  private static final Pattern CHILD_SIGNAL =
      Pattern.compile(
          """
          (?i:\\b(SIG)?CHLD\\b)
          | \\btrap\\s+(--\\s+)?('[^']*+'|"([^"\\\\]++|\\\\(?s:.))*+"|[^\\s;'"]++)++
            [\\w\\ \\t]{0,200}[\\ \\t]17\\b
          """,
          Pattern.COMMENTS);

  private static final Pattern PYTHON_IMPORT =
      Pattern.compile("\\bfrom +([\\w.]+) +import\\b|\\bimport +([\\w., ]+)");

  /** Modules that read a clock only through a call that the patterns above match. */
  private static final Set<String> CLOCK_FREE_MODULES =
      Set.of(
          """
          __future__ argparse array base64 binascii bisect collections contextlib copy csv dataclasses
          decimal enum errno fcntl fnmatch fractions freezeframe functools glob hashlib heapq io
          itertools json math operator os pathlib pickle random re shlex shutil socket stat string
          struct subprocess sys tempfile textwrap time typing zlib"""
              .split("\\s+", -1));

  private static final MemoizedFunction<ClockUse> SHELL_SEARCH =
      new MemoizedFunction<>(source -> new ScriptText(source).searchShellScript());
  private static final MemoizedFunction<ClockUse> PYTHON_SEARCH =
      new MemoizedFunction<>(source -> new ScriptText(source).searchPythonScript());

  /** The key of the cached searches. */
  private final String source;

  /** The source without comment lines. A cache hit does not need it. */
  private @Nullable String code;

  ScriptText(String source) {
    this.source = source;
  }

  ClockUse findShellClockUse() {
    return SHELL_SEARCH.apply(source);
  }

  ClockUse findPythonClockUse() {
    return PYTHON_SEARCH.apply(source);
  }

  ShellCommands parseShellCommands() {
    return ShellCommands.parseScript(source);
  }

  List<ScriptText> listPythonCommands() {
    return PythonCommands.listCommands(source).stream().map(ScriptText::new).toList();
  }

  /** Returns whether the shell script uses {@code timeout}, or a sleep before a kill. */
  boolean mayStartTimeout() {
    return findMatch(TIMEOUT_COMMAND).isPresent()
        || (source.contains("sleep") && findMatch(KILL_COMMAND).isPresent());
  }

  boolean namesTracer() {
    return findMatch(TRACER_NAME).isPresent();
  }

  /** An alarm survives {@code exec}, after which no process shows that it has one. */
  boolean mayPassOnAlarm() {
    return source.contains("exec") && findMatch(ALARM_CALL).isPresent();
  }

  boolean mayTrapChildSignal() {
    return source.contains("trap")
        && findMatch(TRAP_COMMAND).isPresent()
        && findMatch(CHILD_SIGNAL).isPresent();
  }

  private ClockUse searchShellScript() {
    return findEvidence(SHELL_CLOCK_USE).orElse(ClockUse.NONE);
  }

  private ClockUse searchPythonScript() {
    return findEvidence(PYTHON_CLOCK_USE)
        .or(() -> findMatch(PYTHON_TIMEOUT).map(match -> describeDoubt("contains '" + match + "'")))
        .or(
            () ->
                listPythonImports()
                    .filter(module -> !CLOCK_FREE_MODULES.contains(module))
                    .findFirst()
                    .map(module -> describeDoubt("imports " + module)))
        .orElse(ClockUse.NONE);
  }

  Stream<MatchResult> listMatches(Pattern pattern) {
    if (code == null) {
      code = COMMENT_LINE.matcher(source).replaceAll("");
    }
    return pattern.matcher(code).results();
  }

  /** Returns the top-level package of each import, which is empty for a relative one. */
  private Stream<String> listPythonImports() {
    return listMatches(PYTHON_IMPORT)
        .flatMap(
            match ->
                match.group(1) != null
                    ? Stream.of(match.group(1))
                    : Stream.of(match.group(2).split(",", -1)))
        .map(name -> name.strip().split("[. ]", -1)[0]);
  }

  private Optional<ClockUse> findEvidence(Pattern pattern) {
    return findMatch(pattern)
        .map(match -> new ClockUse.Possible("has a script that reads a clock: '" + match + "'"));
  }

  private static ClockUse describeDoubt(String reason) {
    return new ClockUse.Possible("may read a clock: its script " + reason);
  }

  private Optional<String> findMatch(Pattern pattern) {
    return listMatches(pattern).findFirst().map(match -> match.group().strip());
  }
}
