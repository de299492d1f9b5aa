package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.ThreadWait.Kind;
import dev.freezeframe.worker.disturbance.ThreadWait.Timeout;
import dev.freezeframe.worker.linux.BlockingCall;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.SocketProperties;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Decodes the {@code syscall} files of a process's threads. A stopped thread still shows the number
 * and the arguments of the call that the stop has interrupted.
 */
final class WaitDecoder {
  /** The names of HotSpot's own threads, which the kernel cuts to 15 bytes. */
  private static final Pattern JVM_THREAD_NAME =
      Pattern.compile(
          "VM |G1 |GC Thread|Z[A-Z]|Shenandoah|C[12] Compiler|JVMCI|Sweeper |Service Thread"
              + "|Monitor Deflati|Common-Cleaner|Reference Handl|Finalizer|Signal Dispatch"
              + "|Notification Th|Attach Listener|Str(ing)?Dedup");

  private static final long WORKER_PID = ProcessHandle.current().pid();
  private static final int WCONTINUED = 8;
  private static final int POLL_ENTRY_BYTES = 8;
  private static final int MAX_TASK_CONNECTION_COUNT = 64;
  private static final int MAX_CLOCK_ID = 15;
  private static final int CLOCK_MONOTONIC = 1;
  private static final int TIMER_ABSTIME = 1;
  private static final int FUTEX_WAIT = 0;
  private static final int FUTEX_COMMAND_MASK = 0x7f;
  private static final int FUTEX_CLOCK_REALTIME = 0x100;

  /** WAIT_BITSET, WAIT_REQUEUE_PI and LOCK_PI2. */
  private static final List<Long> ABSOLUTE_FUTEX_COMMANDS = List.of(9L, 11L, 13L);

  private final StoppedProcess process;
  private final long stopNanos;

  WaitDecoder(StoppedProcess process, long stopNanos) {
    this.process = process;
    this.stopNanos = stopNanos;
  }

  List<ThreadWait> decodeThreads() {
    List<Integer> threadIds =
        process.getStatusNumber("Threads") == 1
            ? List.of(process.getPid())
            : ProcessTable.listThreadIds(process.getPid());
    return threadIds.stream().filter(id -> !isJvmThread(id)).map(this::decodeThread).toList();
  }

  private boolean isJvmThread(int threadId) {
    return JVM_THREAD_NAME.matcher(process.readText("task/" + threadId + "/comm")).lookingAt();
  }

  private ThreadWait decodeThread(int threadId) {
    String line = process.readText("task/" + threadId + "/syscall").strip();
    if (line.isEmpty()) {
      return createWait(threadId, Kind.UNKNOWN);
    }
    Optional<BlockingCall> call = findCall(line);
    if (call.isEmpty()) {
      return createWait(threadId, Kind.ACTIVE);
    }
    long[] arguments = parseArguments(line);
    try {
      return new Call(threadId, identifyCall(call.get(), arguments), arguments).decodeCall();
    } catch (IOException _) {
      return createWait(threadId, Kind.UNKNOWN);
    }
  }

  /** Ignores epoll, whose calls do not name the descriptors. In doubt, it returns true. */
  boolean mayWaitOnDescriptor(int descriptorNumber) {
    for (int threadId : ProcessTable.listThreadIds(process.getPid())) {
      String line = process.readText("task/" + threadId + "/syscall").strip();
      Optional<BlockingCall> call = findCall(line);
      if (call.isEmpty()) {
        return true;
      }
      long[] arguments = parseArguments(line);
      try {
        if (new Call(threadId, identifyCall(call.get(), arguments), arguments)
            .mayWaitOnDescriptor(descriptorNumber)) {
          return true;
        }
      } catch (IOException _) {
        return true;
      }
    }
    return false;
  }

  private static long[] parseArguments(String line) {
    return Stream.of(line.split(" ", -1))
        .skip(1)
        .mapToLong(field -> Long.parseUnsignedLong(field.substring("0x".length()), 16))
        .toArray();
  }

  /** The line has no arguments if the thread is running. */
  private static Optional<BlockingCall> findCall(String line) {
    int end = line.indexOf(' ');
    return end < 0 ? Optional.empty() : BlockingCall.findCall(Long.parseLong(line, 0, end, 10));
  }

  private static ThreadWait createWait(int threadId, Kind kind) {
    return new ThreadWait(threadId, kind, "", Optional.empty(), /* reportsContinuedChild= */ false);
  }

  /**
   * After an earlier stop, a sleep, a poll or a timed futex wait shows as {@code restart_syscall}
   * with its original arguments. A doubtful case becomes a timed wait of unknown length.
   */
  private static BlockingCall identifyCall(BlockingCall call, long[] arguments) {
    if (call != BlockingCall.RESTART_SYSCALL) {
      return call;
    }
    if (arguments[0] <= MAX_CLOCK_ID && arguments[2] > Integer.MAX_VALUE) {
      return BlockingCall.CLOCK_NANOSLEEP;
    }
    // A futex operation is 0, 9 or at least 128, and any other small number counts poll entries.
    long second = arguments[1];
    if (second > 0 && second <= MAX_TASK_CONNECTION_COUNT && second != 9) {
      return BlockingCall.POLL;
    }
    return second >= 128 && second < 512 ? BlockingCall.FUTEX : call;
  }

  /** One interrupted system call. */
  private final class Call {
    private final int threadId;
    private final BlockingCall call;
    private final long[] arguments;

    Call(int threadId, BlockingCall call, long[] arguments) {
      this.threadId = threadId;
      this.call = call;
      this.arguments = arguments;
    }

    ThreadWait decodeCall() throws IOException {
      return switch (call) {
        case WAIT4 -> decodeChildWait(arguments[2]);
        case WAITID -> decodeChildWait(arguments[3]);
        case VFORK, PAUSE, RT_SIGSUSPEND -> createResult(Kind.BLOCKED);
        case READ,
            READV,
            RECVFROM,
            RECVMSG,
            RECVMMSG,
            ACCEPT,
            ACCEPT4,
            CONNECT,
            SENDMSG,
            SENDTO,
            WRITE,
            WRITEV ->
            decodeTransfer();
        case NANOSLEEP -> createSleep(readRelativeSleep(arguments[0], arguments[1]));
        case CLOCK_NANOSLEEP ->
            createSleep(
                (arguments[1] & TIMER_ABSTIME) == 0
                    ? readRelativeSleep(arguments[2], arguments[3])
                    : readDeadline(arguments[2], arguments[0] != CLOCK_MONOTONIC));
        case POLL -> decodePoll(convertMillis(arguments[2]));
        case PPOLL -> decodePoll(readTimeout(arguments[2]));
        case SELECT -> decodeSelect(/* fractionNanos= */ 1000);
        case PSELECT6 -> decodeSelect(/* fractionNanos= */ 1);
        case FUTEX -> decodeFutex();
        case EPOLL_WAIT, EPOLL_PWAIT -> createEventWait(convertMillis(arguments[3]));
        case EPOLL_PWAIT2, SEMTIMEDOP -> createEventWait(readTimeout(arguments[3]));
        case RT_SIGTIMEDWAIT -> createEventWait(readTimeout(arguments[2]));
        case IO_GETEVENTS, IO_PGETEVENTS -> createEventWait(readTimeout(arguments[4]));
        case SEMOP -> createEventWait(Optional.empty());
        case IO_URING_ENTER -> createEventWait(Optional.of(Timeout.createUnknown()));
        case FUTEX_WAIT, FUTEX_WAITV, MQ_TIMEDRECEIVE, MQ_TIMEDSEND, RESTART_SYSCALL ->
            createEventWait(Optional.of(Timeout.createUnknown()));
      };
    }

    boolean mayWaitOnDescriptor(int descriptorNumber) throws IOException {
      return switch (call) {
        case READ, READV, RECVFROM, RECVMSG, RECVMMSG, ACCEPT, ACCEPT4 ->
            (int) arguments[0] == descriptorNumber;
        case POLL, PPOLL -> isInPollSet(descriptorNumber);
        case SELECT, PSELECT6 -> isInReadSet(descriptorNumber);
        case IO_URING_ENTER, RESTART_SYSCALL -> true;
        default -> false;
      };
    }

    private boolean isInPollSet(int descriptorNumber) throws IOException {
      ByteBuffer entries = process.readMemory(arguments[0], (int) arguments[1] * POLL_ENTRY_BYTES);
      for (int offset = 0; offset < entries.limit(); offset += POLL_ENTRY_BYTES) {
        if (entries.getInt(offset) == descriptorNumber) {
          return true;
        }
      }
      return false;
    }

    private boolean isInReadSet(int descriptorNumber) throws IOException {
      if (descriptorNumber >= (int) arguments[0] || arguments[1] == 0) {
        return false;
      }
      byte bits = process.readMemory(arguments[1] + descriptorNumber / Byte.SIZE, 1).get(0);
      return (bits & (1 << (descriptorNumber % Byte.SIZE))) != 0;
    }

    private ThreadWait decodeChildWait(long options) {
      return new ThreadWait(
          threadId, Kind.BLOCKED, call.getName(), Optional.empty(), (options & WCONTINUED) != 0);
    }

    private ThreadWait decodeTransfer() throws IOException {
      int descriptorNumber = (int) arguments[0];
      String target = process.readDescriptorTarget(descriptorNumber);
      if (target.startsWith("pipe:")) {
        return createEventWait(Optional.empty());
      }
      if (!target.startsWith("socket:")) {
        return createResult(Kind.ACTIVE);
      }
      SocketProperties socket = process.readSocket(descriptorNumber);
      if (socket.timeout().isPositive()) {
        return createEventWait(Optional.of(boundTimeout(socket.timeout())));
      }
      return socket.peerPid() == WORKER_PID
          ? createResult(Kind.IN_TASK_CALL)
          : createEventWait(Optional.empty());
    }

    private ThreadWait decodePoll(Optional<Timeout> timeout) throws IOException {
      if (arguments[1] == 0 && timeout.isPresent()) {
        return createSleep(timeout.get());
      }
      return timeout.map(Timeout::isPollingInterval).orElse(true) && pollsOnlyTaskConnections()
          ? createResult(Kind.IN_TASK_CALL)
          : createEventWait(timeout);
    }

    private boolean pollsOnlyTaskConnections() throws IOException {
      if (arguments[1] <= 0 || arguments[1] > MAX_TASK_CONNECTION_COUNT) {
        return false;
      }
      ByteBuffer entries = process.readMemory(arguments[0], (int) arguments[1] * POLL_ENTRY_BYTES);
      int connectionCount = 0;
      for (int offset = 0; offset < entries.limit(); offset += POLL_ENTRY_BYTES) {
        int descriptorNumber = entries.getInt(offset);
        if (descriptorNumber >= 0) {
          if (!process.readDescriptorTarget(descriptorNumber).startsWith("socket:")
              || process.readSocket(descriptorNumber).peerPid() != WORKER_PID) {
            return false;
          }
          connectionCount++;
        }
      }
      return connectionCount > 0;
    }

    /** The kernel has replaced the timeout by the time that remains. */
    private ThreadWait decodeSelect(long fractionNanos) throws IOException {
      if (arguments[4] == 0) {
        return createResult(Kind.BLOCKED);
      }
      Timeout timeout = Timeout.startingAt(stopNanos, readDuration(arguments[4], fractionNanos));
      return arguments[0] == 0 ? createSleep(timeout) : createEventWait(Optional.of(timeout));
    }

    private ThreadWait decodeFutex() throws IOException {
      long command = arguments[1] & FUTEX_COMMAND_MASK;
      if (command == FUTEX_WAIT) {
        return createEventWait(readTimeout(arguments[3]));
      }
      if (!ABSOLUTE_FUTEX_COMMANDS.contains(command)) {
        return createResult(Kind.ACTIVE);
      }
      boolean wallClock = (arguments[1] & FUTEX_CLOCK_REALTIME) != 0;
      return arguments[3] == 0
          ? createResult(Kind.BLOCKED)
          : createEventWait(Optional.of(readDeadline(arguments[3], wallClock)));
    }

    private ThreadWait createResult(Kind kind) {
      return new ThreadWait(
          threadId, kind, call.getName(), Optional.empty(), /* reportsContinuedChild= */ false);
    }

    private ThreadWait createSleep(Timeout timeout) {
      return new ThreadWait(
          threadId,
          Kind.SLEEPING,
          call.getName(),
          Optional.of(timeout),
          /* reportsContinuedChild= */ false);
    }

    private ThreadWait createEventWait(Optional<Timeout> timeout) {
      Kind kind = timeout.isPresent() ? Kind.TIMED : Kind.BLOCKED;
      return new ThreadWait(
          threadId, kind, call.getName(), timeout, /* reportsContinuedChild= */ false);
    }
  }

  private Timeout readRelativeSleep(long requestAddress, long remainderAddress) throws IOException {
    // Only an interrupted sleep has written its remainder.
    return remainderAddress == 0 || !process.isStopConfirmed()
        ? boundTimeout(readDuration(requestAddress, 1))
        : Timeout.startingAt(stopNanos, readDuration(remainderAddress, 1));
  }

  private Optional<Timeout> convertMillis(long argument) throws IOException {
    int millis = (int) argument;
    return millis < 0 ? Optional.empty() : Optional.of(boundTimeout(Duration.ofMillis(millis)));
  }

  private Optional<Timeout> readTimeout(long address) throws IOException {
    return address == 0 ? Optional.empty() : Optional.of(boundTimeout(readDuration(address, 1)));
  }

  /** The kernel does not show when a wait began, but that was after the process had started. */
  private Timeout boundTimeout(Duration duration) throws IOException {
    Timeout sinceStop = Timeout.startingAt(stopNanos, duration);
    return sinceStop.isPollingInterval()
        ? new Timeout(duration, stopNanos)
        : Timeout.startingAt(process.readStartNanos(), duration);
  }

  private Timeout readDeadline(long address, boolean wallClock) throws IOException {
    Duration clockAtStop =
        wallClock
            ? Duration.between(Instant.EPOCH, Instant.now())
                .minusNanos(System.nanoTime() - stopNanos)
            : Duration.ofNanos(stopNanos);
    return Timeout.startingAt(stopNanos, readDuration(address, 1).minus(clockAtStop));
  }

  /** Reads a {@code timespec}, or a {@code timeval} if {@code fractionNanos} is 1,000. */
  private Duration readDuration(long address, long fractionNanos) throws IOException {
    ByteBuffer value = process.readMemory(address, 2 * Long.BYTES);
    return Duration.ofSeconds(Math.clamp(value.getLong(0), 0, 1L << 40))
        .plusNanos(Math.clamp(value.getLong(Long.BYTES), 0, 999_999_999) * fractionNanos);
  }
}
