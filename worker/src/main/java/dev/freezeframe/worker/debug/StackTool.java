package dev.freezeframe.worker.debug;

import static java.util.Objects.requireNonNullElse;

import dev.freezeframe.protocol.ShellQuoting;
import dev.freezeframe.protocol.ThreadStack;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A program that prints the stacks of a stopped process, and the format of its output.
 *
 * @param command a shell command to which the PID is appended
 * @param threadPattern matches a thread's first line, with the group {@code id} and optionally
 *     {@code name}
 * @param frameFormatter turns a match of {@code framePattern} into gdb's format, without the number
 */
record StackTool(
    String name,
    String command,
    Pattern threadPattern,
    Pattern framePattern,
    Function<MatchResult, String> frameFormatter) {
  private static final int MAX_FRAME_COUNT = 256;

  /**
   * Shows arguments, lines and inlined calls, but takes 0.3 s to start. It opens no source file,
   * since that may be a placeholder.
   */
  static final StackTool GDB =
      new StackTool(
          "gdb",
          ("gdb -nx -batch -iex 'set auto-load off' -iex 'set source open off'"
                  + " -ex 'thread apply all -ascending -c backtrace %d' -p")
              .formatted(MAX_FRAME_COUNT),
          Pattern.compile(
              "Thread \\d+ \\(.*?(?:LWP|process) (?<id>\\d+)\\)?(?: \"(?<name>.*)\")?.*\\):"),
          Pattern.compile("#\\d+ +(.*)"),
          frame -> frame.group(1));

  /** Shows only the names of functions. */
  static final StackTool EU_STACK =
      new StackTool(
          "eu-stack",
          "eu-stack --module -n %d -p".formatted(MAX_FRAME_COUNT),
          Pattern.compile("TID (?<id>\\d+):"),
          Pattern.compile("#\\d+ +0x\\p{XDigit}+(?: (?!- )(.*?)(?:@\\S+)?)?(?: - ([/\\[].*))?"),
          frame ->
              requireNonNullElse(frame.group(1), "??")
                  + " ()"
                  + (frame.group(2) == null ? "" : " from " + frame.group(2)));

  private static final StackTool PY_SPY =
      new StackTool(
          "py-spy",
          "py-spy dump --pid",
          Pattern.compile("Thread (?<id>\\d{1,9}) .*?(?:: \"(?<name>.*)\")?"),
          Pattern.compile(" {4}(\\S+) \\((.*)\\)"),
          frame -> frame.group(1) + " () at " + frame.group(2));

  private static final Pattern JAVA_THREAD =
      Pattern.compile("\"(?<name>.*)\" .* nid=(?<id>0x\\p{XDigit}{1,7}|\\d{1,9}) .*");
  private static final Pattern JAVA_FRAME =
      Pattern.compile(" - ([^ (]+)\\(.*?\\) @bci=\\d+(?:, line=(\\d+))?.*");

  private static final Pattern JVM_MAPPING = Pattern.compile("(?m) (/.*)/lib/\\w+/libjvm\\.so$");
  private static final Pattern PYTHON_MAPPING =
      Pattern.compile("(?m)/(?:python[\\d.]*|libpython[\\d.]+\\w?\\.so[\\d.]*)$");

  /** Returns the tool for the language runtime among the {@code mappings} of a process. */
  static Optional<StackTool> findRuntimeTool(String mappings) {
    Matcher jvm = JVM_MAPPING.matcher(mappings);
    if (jvm.find()) {
      return Optional.of(createJavaTool(jvm.group(1)));
    }
    return PYTHON_MAPPING.matcher(mappings).find() ? Optional.of(PY_SPY) : Optional.empty();
  }

  /** jstack needs a JVM that executes, and jhsdb must be of the same JDK as its target. */
  private static StackTool createJavaTool(String javaHome) {
    return new StackTool(
        "jhsdb",
        ShellQuoting.quoteWord(javaHome + "/bin/jhsdb") + " -J-XX:-UsePerfData jstack --pid",
        JAVA_THREAD,
        JAVA_FRAME,
        frame ->
            // The name of a generated class ends with an address.
            frame.group(1).replaceAll("[+/]0x\\p{XDigit}+", "")
                + " ()"
                + (frame.group(2) == null ? "" : " at line " + frame.group(2)));
  }

  /** The task's environment could preload libraries into the tool or misconfigure its Python. */
  String formatCommand(int pid) {
    return "exec env -i PATH=\"$PATH:/usr/bin\" HOME=/ LC_ALL=C.UTF-8 " + command + " " + pid;
  }

  List<ThreadStack> parseThreads(String output) {
    List<ThreadStack.Builder> threads = new ArrayList<>();
    for (String line : output.lines().toList()) {
      Matcher header = threadPattern.matcher(line);
      Matcher frame = framePattern.matcher(line);
      if (header.matches()) {
        String threadName = header.namedGroups().containsKey("name") ? header.group("name") : null;
        threads.add(
            ThreadStack.newBuilder()
                .setThreadId(Integer.decode(header.group("id")))
                .setName(requireNonNullElse(threadName, "")));
      } else if (!threads.isEmpty() && frame.matches()) {
        ThreadStack.Builder thread = threads.getLast();
        if (thread.getFramesCount() < MAX_FRAME_COUNT) {
          thread.addFrames(
              "#%-2d %s".formatted(thread.getFramesCount(), frameFormatter.apply(frame)));
        }
      }
    }
    return threads.stream().map(ThreadStack.Builder::build).toList();
  }
}
