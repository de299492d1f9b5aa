package dev.freezeframe.cli.debugger;

import dev.freezeframe.api.inspection.ChannelInfo;
import dev.freezeframe.api.inspection.ChannelList;
import dev.freezeframe.api.inspection.MessageInfo;
import dev.freezeframe.api.inspection.MessagePage;
import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.api.task.Backtrace;
import dev.freezeframe.api.task.MergedBacktrace;
import dev.freezeframe.api.task.StackMerger;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.api.task.TaskList;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.cli.command.BacktraceOptions;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.TaskQueryOptions;
import dev.freezeframe.cli.output.Tables;
import dev.freezeframe.client.core.CoreDump;
import dev.freezeframe.client.session.TaskInspector;
import dev.freezeframe.client.text.BacktraceText;
import dev.freezeframe.client.text.InspectionText;
import dev.freezeframe.client.text.Lines;
import dev.freezeframe.client.text.StackTreeText;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.protocol.TaskGlob;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** The prompt's commands for a core file. Each prints what it would have printed in the cluster. */
final class CoreCommands {
  private static final int PAGE_SIZE = 20;

  private final CoreDump.Details details;
  private final CoreDump.Cut cut;
  private final DebuggerConsole console;
  private final NavigableMap<String, TaskInspection> tasksByName = new TreeMap<>();
  private Optional<String> selectedTask;

  CoreCommands(CoreDump dump, DebuggerConsole console) {
    this.details = dump.details();
    this.cut = dump.cut();
    this.console = console;
    cut.tasks().forEach(task -> tasksByName.put(task.task(), task));
    this.selectedTask = Debugger.listStoppedTasks(details.status()).stream().findFirst();
  }

  List<String> formatIntroduction() {
    List<String> lines = new ArrayList<>();
    lines.add("Core file saved at " + details.saveTime().truncatedTo(ChronoUnit.SECONDS) + ".");
    lines.addAll(StatusText.formatStatus(details.status()));
    lines.addAll(
        Lines.formatSection(
            "Not in the cut", cut.unavailable(), InspectionText::formatUnavailablePart));
    selectedTask.ifPresent(task -> lines.add("Selected task " + task));
    return lines;
  }

  List<String> listTasksWithPrefix(String prefix) {
    return tasksByName.tailMap(prefix).keySet().stream()
        .takeWhile(task -> task.startsWith(prefix))
        .toList();
  }

  List<PromptCommand> listCommands() {
    return List.of(
        createQuery(
            "status, info program", "", "Show the state of the run.", _ -> formatIntroduction()),
        createQuery(
            "info tasks, info threads, tasks",
            "[GLOB] [--state S] [--waiting-on R] [--sort KEY] [--offset N] [--limit N]",
            "List tasks, the longest first.",
            this::formatTasks),
        createQuery("info channels, channels", "[TASK]", "List channels.", this::formatChannels),
        createQuery(
            "messages",
            "SENDER RECEIVER [AFTER_SEQUENCE]",
            "List messages in flight.",
            this::formatMessages),
        createQuery(
            "info history, history",
            "",
            "List the epochs.",
            _ -> Tables.formatHistory(details.history())),
        createQuery(
            "task, t, thread",
            "[TASK]",
            "Select the task that other commands default to.",
            this::selectTask),
        createQuery(
            "inspect, frame, f",
            "[TASK]",
            "Show its command, files, processes and variables.",
            arguments -> InspectionText.formatTask(getTask(arguments.findOnlyWord()))),
        createQuery(
            "backtrace, bt, where",
            "[TASK] | --all [GLOB]",
            "Show its stacks, or merge those of all tasks.",
            this::formatBacktrace),
        createQuery(
            "info locals",
            "[TASK]",
            "Show its published variables.",
            arguments -> TaskInspector.formatVariables(getTask(arguments.findOnlyWord()))),
        createQuery(
            "print, p", "NAME[.FIELD...] | $NAME", "Show one variable.", this::formatVariable),
        createQuery("logs", "[TASK]", "Show the end of its log.", this::formatLog));
  }

  private PromptCommand createQuery(
      String names,
      String parameters,
      String description,
      Function<PromptArguments, List<String>> query) {
    return PromptCommand.of(
        names, parameters, description, arguments -> console.printLines(query.apply(arguments)));
  }

  private TaskInspection getTask(Optional<String> namedTask) {
    String name = Debugger.requireTask(namedTask.or(() -> selectedTask));
    TaskInspection task = tasksByName.get(name);
    if (task == null) {
      throw CommandException.forInvalidInput("the run has no task \"" + name + "\"");
    }
    return task;
  }

  private List<String> selectTask(PromptArguments arguments) {
    TaskInspection task = getTask(arguments.findOnlyWord());
    selectedTask = Optional.of(task.task());
    return List.of(InspectionText.formatHeadline(task));
  }

  private List<String> formatTasks(PromptArguments arguments) {
    TaskQueryOptions options = new TaskQueryOptions(TaskQuery.Sort.ELAPSED, PAGE_SIZE);
    String glob = arguments.parseOptions(options).orElse("*");
    TaskQuery query = options.toQuery(glob);
    if (query.offset() < 0 || query.limit() < 0) {
      throw arguments.createUsageError();
    }
    Comparator<TaskInfo> order =
        switch (query.sort()) {
          case INDEX -> (_, _) -> 0;
          case NAME -> Comparator.comparing(TaskInfo::task);
          case ELAPSED -> Comparator.comparingLong(TaskInfo::elapsedMs).reversed();
        };
    List<TaskInfo> tasks =
        details.tasks().tasks().stream()
            .filter(task -> TaskGlob.matches(glob, task.task()))
            .filter(task -> query.state() == null || query.state() == task.state())
            .filter(task -> query.waitingOn() == null || query.waitingOn() == task.waitingOn())
            .sorted(order)
            .toList();
    return Tables.formatTasks(
        new TaskList(
            cut.epoch(),
            tasks.size(),
            tasks.stream().skip(query.offset()).limit(query.limit()).toList()));
  }

  private List<String> formatChannels(PromptArguments arguments) {
    Optional<String> task = arguments.findOnlyWord().map(name -> getTask(Optional.of(name)).task());
    List<ChannelInfo> channels =
        cut.channels().stream()
            .filter(
                channel ->
                    task.isEmpty()
                        || List.of(channel.sender(), channel.receiver()).contains(task.get()))
            .map(CoreDump.Channel::toInfo)
            .toList();
    return Tables.formatChannels(
        new ChannelList(
            cut.epoch(), cut.complete(), /* live= */ false, channels, cut.unavailable()));
  }

  private List<String> formatMessages(PromptArguments arguments) {
    List<String> words = arguments.requireWords(2, 3);
    long afterSequence = words.size() == 3 ? arguments.parseNumber(words.get(2)) : 0;
    List<MessageInfo> messages =
        cut.channels().stream()
            .filter(
                channel ->
                    List.of(channel.sender(), channel.receiver()).equals(words.subList(0, 2)))
            .findFirst()
            .orElseThrow(
                () ->
                    CommandException.forInvalidInput(
                        "there is no channel from " + words.get(0) + " to " + words.get(1)))
            .messages()
            .stream()
            .filter(message -> message.sequence() > afterSequence)
            .toList();
    List<MessageInfo> page = messages.stream().limit(PAGE_SIZE).toList();
    Long nextAfter = messages.size() > PAGE_SIZE ? Long.valueOf(page.getLast().sequence()) : null;
    return Tables.formatMessages(
        new MessagePage(
            cut.epoch(), cut.complete(), /* live= */ false, page, nextAfter, cut.unavailable()));
  }

  private List<String> formatBacktrace(PromptArguments arguments) {
    BacktraceOptions options = new BacktraceOptions();
    Optional<String> word = arguments.parseOptions(options);
    if (options.mergesTasks()) {
      return StackTreeText.formatTree(
          mergeStacks(
              Objects.requireNonNullElse(details.functionStacks(), details.stacks()),
              task -> TaskGlob.matches(word.orElse("*"), task)));
    }
    String task = getTask(word).task();
    MergedBacktrace selected = mergeStacks(details.stacks(), task::equals);
    return listBacktraces(selected).stream()
        .findFirst()
        .map(BacktraceText::formatBacktrace)
        .orElseThrow(
            () ->
                CommandException.forInvalidInput(
                    "no stacks of task "
                        + task
                        + " were saved: "
                        + (selected.unread().isEmpty()
                            ? "it was not live"
                            : selected.unread().getFirst().error())));
  }

  private MergedBacktrace mergeStacks(MergedBacktrace saved, Predicate<String> isSelected) {
    StackMerger merger = new StackMerger(/* keepsBacktraces= */ true);
    Set<String> readTasks = new HashSet<>();
    for (Backtrace backtrace : listBacktraces(saved)) {
      readTasks.add(backtrace.task());
      if (isSelected.test(backtrace.task())) {
        merger.addBacktrace(backtrace);
      }
    }
    saved.unread().stream()
        .filter(unread -> isSelected.test(unread.task()) && !readTasks.contains(unread.task()))
        .forEach(unread -> merger.addUnreadTask(unread.task(), unread.error()));
    return merger.buildResult(cut.epoch());
  }

  private static List<Backtrace> listBacktraces(MergedBacktrace merged) {
    return Objects.requireNonNullElse(merged.backtraces(), List.of());
  }

  private List<String> formatVariable(PromptArguments arguments) {
    String expression = arguments.requireWords(1, 1).getFirst();
    return List.of(
        expression + " = " + TaskInspector.evaluateVariable(getTask(Optional.empty()), expression));
  }

  private List<String> formatLog(PromptArguments arguments) {
    String task = getTask(arguments.findOnlyWord()).task();
    CoreDump.LogTail tail =
        details
            .logTails()
            .getOrDefault(task, new CoreDump.LogTail(null, "it was neither live nor failed"));
    if (tail.page() == null) {
      throw CommandException.forInvalidInput(
          "the log of task " + task + " was not saved: " + tail.error());
    }
    return TaskInspector.formatLogTail(tail.page());
  }
}
