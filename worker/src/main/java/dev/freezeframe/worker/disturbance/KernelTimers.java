package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.ThreadWait.Kind;
import dev.freezeframe.worker.disturbance.ThreadWait.Timeout;
import dev.freezeframe.worker.linux.BlockingCall;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the timers and timed waits that keep running in the kernel during a stop. */
final class KernelTimers {
  private static final List<String> INPUT_WAIT_NAMES =
      Stream.of(BlockingCall.READ, BlockingCall.READV, BlockingCall.PAUSE)
          .map(BlockingCall::getName)
          .toList();
  private static final List<String> PARENT_WAIT_NAMES =
      Stream.of(
              BlockingCall.WAIT4,
              BlockingCall.WAITID,
              BlockingCall.VFORK,
              BlockingCall.RT_SIGSUSPEND,
              BlockingCall.POLL,
              BlockingCall.PPOLL,
              BlockingCall.SELECT,
              BlockingCall.PSELECT6)
          .map(BlockingCall::getName)
          .toList();
  private static final Pattern TIMERFD_VALUE = Pattern.compile("it_value: \\((\\d+), (\\d+)\\)");
  private static final Pattern TIMEOUT_DURATION =
      Pattern.compile("(\\d+\\.?\\d*|\\.\\d+)([smhd]?)");
  private static final Pattern TIMEOUT_OPTION_WITH_VALUE =
      Pattern.compile("-[a-z]*[ks]|--[ks][a-z-]*");
  private static final Map<String, Integer> SECONDS_BY_SUFFIX =
      Map.of("", 1, "s", 1, "m", 60, "h", 3600, "d", 86_400);

  /**
   * One timer.
   *
   * @param ownerId the thread that waits, or the process for a timer that any thread can receive
   */
  record Timer(int ownerId, String description, Timeout timeout, TimerKind kind) {
    boolean isRearmable() {
      return kind == TimerKind.REARMABLE;
    }

    boolean endsWithCall() {
      return kind == TimerKind.WAIT || isSleep();
    }

    boolean isSleep() {
      return kind == TimerKind.SLEEP || kind == TimerKind.LONE_SLEEP;
    }
  }

  enum TimerKind {
    /** It is certain to expire at its earliest time, unless its owner ends. */
    EXACT,
    /** The timeout of one system call. */
    WAIT,
    /** A sleep that races other work. A loop can count such sleeps instead of reading a clock. */
    SLEEP,
    /** A sleep while nothing else in the task is working. It can race only other tasks. */
    LONE_SLEEP,
    /** It can be periodic, and its process can have several of the same description. */
    REARMABLE
  }

  private final List<StoppedProcess> processes;
  private final long stopNanos;
  private final List<Timer> timers = new ArrayList<>();

  KernelTimers(List<StoppedProcess> processes, long stopNanos) {
    this.processes = processes;
    this.stopNanos = stopNanos;
  }

  List<Timer> listTimers() {
    addRacingSleeps();
    for (StoppedProcess process : processes) {
      if (process.getKind() == ProgramKind.TIMEOUT) {
        Optional<Timeout> timeout = findCommandTimeout(process);
        timers.add(
            new Timer(
                process.getPid(),
                process.describeProcess() + " had a timer that expired early",
                timeout.orElseGet(Timeout::createUnknown),
                timeout.isPresent() ? TimerKind.EXACT : TimerKind.REARMABLE));
      } else if (!process.getKind().ignoresTime()) {
        addTimedWaits(process);
        addTimerDescriptors(process);
        addSignalTimers(process);
      }
    }
    return timers;
  }

  /**
   * A sleep ends early only in relation to other work, which {@code work & sleep 6; kill $!} turns
   * into a timeout.
   */
  private void addRacingSleeps() {
    long activeThreadCount =
        processes.stream()
            .flatMap(process -> process.getWaits().stream().filter(wait -> !isIdle(process, wait)))
            .count();
    TimerKind timerKind = activeThreadCount > 1 ? TimerKind.SLEEP : TimerKind.LONE_SLEEP;
    for (StoppedProcess process : processes) {
      if (process.getKind() != ProgramKind.BUILD_TOOL) {
        addWaits(process, Kind.SLEEPING, timerKind, "was in %s while other work was stopped");
      }
    }
  }

  /**
   * A thread that has stopped at the end of a call still shows it, although it waits no longer. So
   * only a wait for input or for a child is idle: the thread that it waits for shows any work.
   */
  private boolean isIdle(StoppedProcess process, ThreadWait wait) {
    return wait.kind() == Kind.BLOCKED
        && (INPUT_WAIT_NAMES.contains(wait.callName())
            || (PARENT_WAIT_NAMES.contains(wait.callName())
                && processes.stream().anyMatch(child -> child.getParentPid() == process.getPid())));
  }

  private void addTimedWaits(StoppedProcess process) {
    addWaits(process, Kind.TIMED, TimerKind.WAIT, "was in %s with a timeout");
  }

  private void addWaits(
      StoppedProcess process, Kind kind, TimerKind timerKind, String mechanismFormat) {
    for (ThreadWait wait : process.getWaits()) {
      if (wait.kind() == kind) {
        String description =
            process.describeProcess() + " " + mechanismFormat.formatted(wait.callName());
        timers.add(
            new Timer(wait.threadId(), description, wait.timeout().orElseThrow(), timerKind));
      }
    }
  }

  /** A timer that shows no remaining time is disarmed, or has expired during this stop. */
  private void addTimerDescriptors(StoppedProcess process) {
    for (int descriptorNumber : process.listDescriptors("anon_inode:[timerfd]")) {
      String information = process.readText("fdinfo/" + descriptorNumber);
      Matcher value = TIMERFD_VALUE.matcher(information);
      Duration remaining =
          value.find()
              ? Duration.ofSeconds(Long.parseLong(value.group(1)), Long.parseLong(value.group(2)))
              : Duration.ZERO;
      if (remaining.isPositive() || !information.contains("ticks: 0\n")) {
        Duration remainingAtStop = remaining.plusNanos(System.nanoTime() - stopNanos);
        addTimer(process, "had a timerfd", Timeout.startingAt(stopNanos, remainingAtStop));
      }
    }
  }

  /** The kernel shows no POSIX timer's expiry, and nothing at all of an alarm. */
  private void addSignalTimers(StoppedProcess process) {
    if (!process.readText("timers").isEmpty()) {
      addTimer(process, "had a POSIX timer", Timeout.createUnknown());
    } else if (mayHaveAlarm(process)) {
      addTimer(process, "may have set an alarm", Timeout.createUnknown());
    }
  }

  /** An interpreter imports every function, and shells and Go's runtime handle every signal. */
  private static boolean mayHaveAlarm(StoppedProcess process) {
    boolean hasHandler = process.hasSignal("SigCgt", Alarms.SIGALRM);
    return process.getKind() == ProgramKind.OTHER
        ? process
            .readExecutable()
            .map(file -> !file.isGoProgram() && (hasHandler || file.importsAlarm()))
            .orElse(hasHandler)
        : hasHandler && process.getKind() != ProgramKind.SHELL;
  }

  private void addTimer(StoppedProcess process, String mechanism, Timeout timeout) {
    timers.add(
        new Timer(
            process.getPid(),
            process.describeProcess() + " " + mechanism,
            timeout,
            TimerKind.REARMABLE));
  }

  /** Parses {@code timeout [OPTION] DURATION COMMAND}, in which a duration of 0 means none. */
  private static Optional<Timeout> findCommandTimeout(StoppedProcess process) {
    List<String> arguments = process.readArguments();
    int index = 1;
    while (index < arguments.size() && arguments.get(index).startsWith("-")) {
      index += TIMEOUT_OPTION_WITH_VALUE.matcher(arguments.get(index)).matches() ? 2 : 1;
    }
    Matcher duration =
        TIMEOUT_DURATION.matcher(index < arguments.size() ? arguments.get(index) : "");
    if (!duration.matches()) {
      return Optional.empty();
    }
    double seconds =
        Double.parseDouble(duration.group(1))
            * SECONDS_BY_SUFFIX.getOrDefault(duration.group(2), 1);
    long millis = seconds == 0 ? Long.MAX_VALUE : (long) (seconds * 1000);
    try {
      return Optional.of(Timeout.startingAt(process.readStartNanos(), Duration.ofMillis(millis)));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
