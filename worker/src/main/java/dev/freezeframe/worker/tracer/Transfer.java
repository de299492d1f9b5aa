package dev.freezeframe.worker.tracer;

import static dev.freezeframe.worker.tracer.CallOutcome.UNAFFECTED;

import dev.freezeframe.worker.linux.KernelVersion;
import dev.freezeframe.worker.linux.ProcessMemory;
import dev.freezeframe.worker.linux.Registers;
import dev.freezeframe.worker.linux.SocketProperties;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A system call that has transferred a positive number of bytes. If a stop can have reduced that
 * number, finds the call that continues the transfer. A vector is continued one buffer at a time,
 * so that the task's memory need not be changed.
 */
final class Transfer {
  /** The kernel's {@code MAX_RW_COUNT}, to which it reduces every transfer. */
  private static final long MAX_BYTE_COUNT = 0x7ffff000;

  /** An older kernel waits until it has sent every byte to a pipe. */
  private static final boolean SENDFILE_FILLS_PIPE_ONCE = KernelVersion.isAtLeast("5.12");

  private static final int MSG_PEEK = 0x2;
  private static final int MSG_WAITALL = 0x100;
  private static final int MSG_NOSIGNAL = 0x4000;
  private static final int SPLICE_F_NONBLOCK = 2;
  private static final int VECTOR_ENTRY_BYTES = 16;

  /** The offset of {@code msg_iov} in {@code struct msghdr}, which {@code msg_iovlen} follows. */
  private static final int MESSAGE_VECTOR_OFFSET = 16;

  /** The next bytes that the call was asked to transfer. */
  private record Range(long address, long byteCount) {}

  private final TaskThread thread;
  private final TransferCall call;
  private final Registers registers;
  private final ProcessMemory memory;

  Transfer(TaskThread thread, TransferCall call, Registers registers, ProcessMemory memory) {
    this.thread = thread;
    this.call = call;
    this.registers = registers;
    this.memory = memory;
  }

  CallOutcome findOutcome() throws IOException {
    Optional<Range> remainder = findRemainder();
    return remainder.isEmpty() ? UNAFFECTED : judgeShortCount(remainder.get());
  }

  boolean hasShortCount() throws IOException {
    return findRemainder().isPresent();
  }

  private Optional<Range> findRemainder() throws IOException {
    long offset = registers.getResult();
    return switch (call) {
      case READ, WRITE, PREAD64, PWRITE64, RECVFROM, SENDTO ->
          skipBytes(getArgument(1), getArgument(2), offset);
      case GETRANDOM -> skipBytes(getArgument(0), getArgument(1), offset);
      case SENDFILE -> skipBytes(0, getArgument(3), offset);
      case COPY_FILE_RANGE, SPLICE -> skipBytes(0, getArgument(4), offset);
      case READV, WRITEV, PREADV, PWRITEV, PREADV2, PWRITEV2 ->
          findVectorRemainder(getArgument(1), getArgument(2));
      case RECVMSG, SENDMSG -> {
        ByteBuffer vector = readPair(getArgument(1) + MESSAGE_VECTOR_OFFSET);
        yield findVectorRemainder(vector.getLong(), vector.getLong());
      }
    };
  }

  private Optional<Range> findVectorRemainder(long address, long entryCount) throws IOException {
    long offset = registers.getResult();
    for (long index = 0; index < entryCount; index++) {
      ByteBuffer entry = readPair(address + index * VECTOR_ENTRY_BYTES);
      long base = entry.getLong();
      long length = entry.getLong();
      if (offset < length) {
        return skipBytes(base, length, offset);
      }
      offset -= length;
    }
    return Optional.empty();
  }

  /** {@code length} is unsigned. */
  private Optional<Range> skipBytes(long address, long length, long offset) {
    long byteCount =
        Math.min(
            length < 0 ? Long.MAX_VALUE : length - offset, MAX_BYTE_COUNT - registers.getResult());
    return byteCount > 0 ? Optional.of(new Range(address + offset, byteCount)) : Optional.empty();
  }

  private CallOutcome judgeShortCount(Range remainder) throws IOException {
    long address = remainder.address();
    long byteCount = remainder.byteCount();
    return switch (call) {
      case READ, READV -> judgeRead(remainder, /* flags= */ 0);
      case RECVFROM -> judgeRead(remainder, getArgument(3));
      case RECVMSG -> judgeRead(remainder, getArgument(2));
      case WRITE, WRITEV ->
          switch (classifyArgument(0)) {
            case STORAGE -> UNAFFECTED;
            case SOCKET -> continueSend(remainder, /* flags= */ 0);
            case PIPE, TERMINAL, GENERATOR ->
                continueWith(TransferCall.WRITE, getArgument(0), address, byteCount);
            case EVENT_QUEUE, UNKNOWN -> reportInterruption();
          };
      case SENDTO -> continueSend(remainder, getArgument(3));
      case SENDMSG -> continueSend(remainder, getArgument(2));
      case PREAD64, PWRITE64, PREADV, PWRITEV, PREADV2, PWRITEV2 ->
          classifyArgument(0) == FileKind.STORAGE ? UNAFFECTED : reportInterruption();
      case GETRANDOM -> continueWith(call, address, byteCount);
      // The kernel has advanced the offsets of these three calls.
      case SENDFILE ->
          classifyArgument(0) == FileKind.PIPE && SENDFILE_FILLS_PIPE_ONCE
              ? judgePipeFill(classifyArgument(1))
              : continueWith(call, getArgument(0), getArgument(1), getArgument(2), byteCount);
      case COPY_FILE_RANGE -> continueCopy(byteCount, getArgument(5));
      // It would not have waited for further input.
      case SPLICE ->
          classifyArgument(2) == FileKind.PIPE
              ? judgePipeFill(classifyArgument(0))
              : continueCopy(byteCount, getArgument(5) | SPLICE_F_NONBLOCK);
    };
  }

  /** A plain read returns whatever is available, whether or not a signal is pending. */
  private CallOutcome judgeRead(Range remainder, long flags) throws IOException {
    return switch (classifyArgument(0)) {
      case STORAGE, PIPE, EVENT_QUEUE -> UNAFFECTED;
      case GENERATOR ->
          continueWith(
              TransferCall.READ, getArgument(0), remainder.address(), remainder.byteCount());
      case SOCKET -> judgeReceive(remainder, flags);
      // A terminal can have a minimum count.
      case TERMINAL, UNKNOWN -> reportInterruption();
    };
  }

  private CallOutcome judgeReceive(Range remainder, long flags) throws IOException {
    var socket = SocketProperties.readProperties(thread.pid(), (int) getArgument(0));
    if (!socket.stream()) {
      return UNAFFECTED;
    }
    if ((flags & MSG_WAITALL) == 0) {
      return registers.getResult() >= socket.minReceiveBytes() ? UNAFFECTED : reportInterruption();
    }
    // The remainder of recvmsg could have control messages.
    return call == TransferCall.RECVFROM && (flags & MSG_PEEK) == 0
        ? continueOnSocket(call, remainder, flags)
        : reportInterruption();
  }

  /** One call moves what is available and fits into the pipe, and then returns. */
  private CallOutcome judgePipeFill(FileKind source) {
    return switch (source) {
      case STORAGE, PIPE, SOCKET -> UNAFFECTED;
      case TERMINAL, GENERATOR, EVENT_QUEUE, UNKNOWN -> reportInterruption();
    };
  }

  /** A socket raises SIGPIPE only in a call that has sent nothing, which the whole call has. */
  private CallOutcome continueSend(Range remainder, long flags) {
    return continueOnSocket(TransferCall.SENDTO, remainder, flags | MSG_NOSIGNAL);
  }

  /** Only a stream transfers a part, and its addresses and control messages went with that part. */
  private CallOutcome continueOnSocket(TransferCall nextCall, Range remainder, long flags) {
    return continueWith(
        nextCall, getArgument(0), remainder.address(), remainder.byteCount(), flags, 0, 0);
  }

  private CallOutcome continueCopy(long byteCount, long flags) {
    return continueWith(
        call, getArgument(0), getArgument(1), getArgument(2), getArgument(3), byteCount, flags);
  }

  private CallOutcome continueWith(TransferCall nextCall, long... arguments) {
    return new CallOutcome.Shortened(
        call.getName(), registers.withNewCall(nextCall.getNumber(), arguments));
  }

  private CallOutcome reportInterruption() {
    return new CallOutcome.Interrupted(call.getName());
  }

  private FileKind classifyArgument(int index) throws IOException {
    return FileKind.classifyDescriptor(thread, getArgument(index));
  }

  private long getArgument(int index) {
    return registers.getArgument(index);
  }

  private ByteBuffer readPair(long address) throws IOException {
    return memory.readBytes(thread.threadId(), address, 2 * Long.BYTES);
  }
}
