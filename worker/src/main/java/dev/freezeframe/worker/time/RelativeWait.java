package dev.freezeframe.worker.time;

import static dev.freezeframe.worker.time.CallResults.EAGAIN;
import static dev.freezeframe.worker.time.CallResults.ETIMEDOUT;
import static dev.freezeframe.worker.time.Timespec.MICROSECONDS;
import static dev.freezeframe.worker.time.Timespec.NANOSECONDS;

import dev.freezeframe.worker.linux.BlockingCall;
import dev.freezeframe.worker.linux.ForeignFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;

/**
 * Where a blocking call has its relative timeout, and how it ends once that expires.
 *
 * @param index the argument that holds the timeout, or else the socket
 */
record RelativeWait(Source source, int index, long timeoutResult) {
  enum Source {
    NONE,
    MILLISECONDS,
    TIMESPEC,
    RECEIVE_TIMEOUT,
    SEND_TIMEOUT
  }

  private static final int FUTEX_WAIT = 0;
  private static final int SO_RCVTIMEO = 20;
  private static final int SO_SNDTIMEO = 21;
  private static final RelativeWait UNTIMED = new RelativeWait(Source.NONE, 0, 0);

  /**
   * Describes a call that can be restarted with its own arguments. An absolute wait has no relative
   * timeout: its restart is translated.
   */
  static Optional<RelativeWait> describeCall(BlockingCall call, IntToLongFunction arguments) {
    long second = arguments.applyAsLong(1);
    RelativeWait wait =
        switch (call) {
          case POLL -> new RelativeWait(Source.MILLISECONDS, 2, 0);
          case EPOLL_WAIT, EPOLL_PWAIT -> new RelativeWait(Source.MILLISECONDS, 3, 0);
          case EPOLL_PWAIT2 -> new RelativeWait(Source.TIMESPEC, 3, 0);
          case IO_GETEVENTS -> new RelativeWait(Source.TIMESPEC, 4, 0);
          case NANOSLEEP -> new RelativeWait(Source.TIMESPEC, 0, 0);
          case CLOCK_NANOSLEEP ->
              !VirtualClock.isVirtual((int) arguments.applyAsLong(0))
                  ? null
                  : (second & TimeCall.TIMER_ABSTIME) != 0
                      ? UNTIMED
                      : new RelativeWait(Source.TIMESPEC, 2, 0);
          case FUTEX ->
              (second & TimeCall.FUTEX_COMMAND_MASK) == FUTEX_WAIT
                  ? new RelativeWait(Source.TIMESPEC, 3, ETIMEDOUT)
                  : UNTIMED;
          case FUTEX_WAIT, SEMOP -> UNTIMED;
          case SEMTIMEDOP -> new RelativeWait(Source.TIMESPEC, 3, EAGAIN);
          case RT_SIGTIMEDWAIT -> new RelativeWait(Source.TIMESPEC, 2, EAGAIN);
          case READ, READV, RECVFROM, RECVMSG, ACCEPT, ACCEPT4 ->
              new RelativeWait(Source.RECEIVE_TIMEOUT, 0, EAGAIN);
          case WRITE, WRITEV, SENDTO, SENDMSG -> new RelativeWait(Source.SEND_TIMEOUT, 0, EAGAIN);
          default -> null;
        };
    return Optional.ofNullable(wait)
        .map(found -> found.lacksTimeout(arguments.applyAsLong(found.index)) ? UNTIMED : found);
  }

  /** Returns the address at which an interrupted {@code call} has stored its remainder, or 0. */
  static long getRemainderAddress(BlockingCall call, IntToLongFunction arguments) {
    return switch (call) {
      case NANOSLEEP -> arguments.applyAsLong(1);
      case CLOCK_NANOSLEEP -> arguments.applyAsLong(3);
      case PPOLL -> arguments.applyAsLong(2);
      case SELECT, PSELECT6 -> arguments.applyAsLong(4);
      default -> 0;
    };
  }

  static long getRemainderUnit(BlockingCall call) {
    return call == BlockingCall.SELECT ? MICROSECONDS : NANOSECONDS;
  }

  static long readNanos(int threadId, long address, long unit) throws IOException {
    return Timespec.getNanos(TaskAccess.getMemory().readLongs(threadId, address, 2), 0, unit);
  }

  /** Fails for a transfer on a descriptor that is no socket. */
  OptionalLong readTimeoutNanos(int pid, int threadId, IntToLongFunction arguments)
      throws IOException {
    long argument = arguments.applyAsLong(index);
    return switch (source) {
      case NONE -> OptionalLong.empty();
      case MILLISECONDS -> OptionalLong.of((int) argument * Timespec.NANOS_PER_MILLI);
      case TIMESPEC -> OptionalLong.of(readNanos(threadId, argument, NANOSECONDS));
      case RECEIVE_TIMEOUT, SEND_TIMEOUT -> {
        try (var socket = ForeignFile.duplicateFile(pid, threadId, (int) argument)) {
          ByteBuffer value =
              socket.readSocketOption(source == Source.SEND_TIMEOUT ? SO_SNDTIMEO : SO_RCVTIMEO);
          long nanos =
              Timespec.getNanos(new long[] {value.getLong(), value.getLong()}, 0, MICROSECONDS);
          yield nanos == 0 ? OptionalLong.empty() : OptionalLong.of(nanos);
        }
      }
    };
  }

  private boolean lacksTimeout(long argument) {
    return (source == Source.MILLISECONDS && (int) argument < 0)
        || (source == Source.TIMESPEC && argument == 0);
  }
}
