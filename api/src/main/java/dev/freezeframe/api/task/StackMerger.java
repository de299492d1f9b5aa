package dev.freezeframe.api.task;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Builds a {@link MergedBacktrace}. The result does not depend on the order of the calls. */
public final class StackMerger {
  /** The name ends at the argument list, since a C++ name can itself contain " (". */
  private static final Pattern FUNCTION =
      Pattern.compile(
          "#\\d+ +(?:0x\\p{XDigit}+ in )?(.*?)(?: \\((?:[\\w@#]+=|\\.\\.\\.|\\)(?: at | from |$)).*)?");

  private static final String UNKNOWN_FUNCTION = "??";

  private record Threads(SortedSet<String> programs, SortedMap<String, Integer> countsByTask) {}

  private final Map<List<String>, Threads> threadsByStack = new HashMap<>();
  private final Set<MergedBacktrace.UnreadTask> unread = new HashSet<>();
  private final List<Backtrace> backtraces = new ArrayList<>();
  private final boolean keepsBacktraces;
  private int taskCount;

  public StackMerger(boolean keepsBacktraces) {
    this.keepsBacktraces = keepsBacktraces;
  }

  public synchronized void addBacktrace(Backtrace backtrace) {
    taskCount++;
    if (keepsBacktraces) {
      backtraces.add(backtrace);
    }
    for (Backtrace.ProcessBacktrace process : backtrace.processes()) {
      String program = getFileName(process.command().split(" ", 2)[0]);
      if (process.error() != null) {
        unread.add(
            new MergedBacktrace.UnreadTask(backtrace.task(), program + ": " + process.error()));
      }
      for (Backtrace.ThreadBacktrace thread : process.threads()) {
        Threads threads =
            threadsByStack.computeIfAbsent(
                listFunctions(thread, program), _ -> new Threads(new TreeSet<>(), new TreeMap<>()));
        threads.programs().add(program);
        threads.countsByTask().merge(backtrace.task(), 1, Integer::sum);
      }
    }
  }

  public synchronized void addUnreadTask(String task, String error) {
    taskCount++;
    unread.add(new MergedBacktrace.UnreadTask(task, error));
  }

  public synchronized MergedBacktrace buildResult(long epoch) {
    return new MergedBacktrace(
        epoch,
        taskCount,
        threadsByStack.entrySet().stream()
            .map(
                entry ->
                    new MergedBacktrace.MergedStack(
                        entry.getKey(),
                        List.copyOf(entry.getValue().programs()),
                        entry.getValue().countsByTask()))
            .sorted(
                Comparator.comparingInt(
                        (MergedBacktrace.MergedStack stack) -> -stack.threadCounts().size())
                    .thenComparing(stack -> stack.functions().toString()))
            .toList(),
        unread.stream()
            .sorted(
                Comparator.comparing(MergedBacktrace.UnreadTask::task)
                    .thenComparing(MergedBacktrace.UnreadTask::error))
            .toList(),
        keepsBacktraces
            ? backtraces.stream().sorted(Comparator.comparing(Backtrace::task)).toList()
            : null);
  }

  private static List<String> listFunctions(Backtrace.ThreadBacktrace thread, String program) {
    List<String> functions = new ArrayList<>();
    for (String frame : selectFrames(thread).reversed()) {
      String function = parseFunction(frame, program);
      if (functions.isEmpty() || !functions.getLast().equals(function)) {
        functions.add(function);
      }
    }
    return functions.isEmpty() ? List.of(UNKNOWN_FUNCTION) : functions;
  }

  /** An interpreter's own frames say little, but the innermost one shows what the thread does. */
  private static List<String> selectFrames(Backtrace.ThreadBacktrace thread) {
    return thread.runtimeFrames() == null
        ? thread.frames()
        : Stream.concat(thread.frames().stream().limit(1), thread.runtimeFrames().stream())
            .toList();
  }

  /** Drops the address, arguments and line, which differ between tasks that do the same. */
  private static String parseFunction(String frame, String program) {
    Matcher matcher = FUNCTION.matcher(frame);
    String function = matcher.matches() ? matcher.group(1) : frame;
    if (!function.equals(UNKNOWN_FUNCTION)) {
      return function;
    }
    // Otherwise all stripped programs that wait in one library call would have the same stack.
    return function + " in " + (frame.contains(" from /") ? getFileName(frame) : program);
  }

  private static String getFileName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
