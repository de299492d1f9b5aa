package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.Descriptor;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ForeignFile;
import dev.freezeframe.worker.linux.ProcessMemory;
import dev.freezeframe.worker.linux.Registers;
import dev.freezeframe.worker.linux.SeizedThread;
import dev.freezeframe.worker.linux.ThreadStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Executes the worker's system calls in a process whose threads are all stopped. Closing it leaves
 * the thread as it was.
 */
final class CallInjector implements AutoCloseable {
  private static final int CLOSE = 3;
  private static final int MMAP = 9;
  private static final int MUNMAP = 11;
  private static final int RT_SIGACTION = 13;
  private static final int PRCTL = 157;
  private static final int SECCOMP = 317;

  private static final int PAGE_BYTES = 4096;
  private static final int PROT_READ_WRITE = 0x3;
  private static final int PROT_READ_EXEC = 0x5;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final int MAP_FIXED_NOREPLACE = 0x100000;
  private static final int PR_SET_NO_NEW_PRIVS = 38;
  private static final int SECCOMP_SET_MODE_FILTER = 1;

  /** TSYNC, SPEC_ALLOW, NEW_LISTENER, TSYNC_ESRCH and WAIT_KILLABLE_RECV. */
  private static final int FILTER_FLAGS = 1 | 4 | 8 | 16 | 32;

  /** Stands for the address of the buffer of {@link #injectWithBuffer}, also with an offset. */
  static final long BUFFER = Long.MIN_VALUE;

  private final SeizedThread thread;
  private final Registers originalRegisters;
  private final long callAddress;
  private final ProcessMemory memory = TaskAccess.getMemory();
  private boolean hasInjected;

  CallInjector(SeizedThread thread, Vdso vdso) throws IOException {
    this.thread = thread;
    originalRegisters = abortRestartableSequence(thread.readRegisters());
    callAddress = vdso.getCallAddress();
  }

  /**
   * Passes {@code words} in the thread's red zone or, after a stack overflow, in a temporary page.
   * Returns them as the call has left them.
   */
  long[] injectWithBuffer(int number, long[] words, long... arguments) throws IOException {
    int threadId = thread.getThreadId();
    long address = (originalRegisters.getStackPointer() - (long) words.length * Long.BYTES) & -16;
    long[] savedWords;
    try {
      savedWords = memory.readLongs(threadId, address, words.length);
    } catch (ErrnoException _) {
      long pageAddress = mapDataPage();
      try {
        return injectWithBufferAt(pageAddress, number, words, arguments);
      } finally {
        injectCall(MUNMAP, pageAddress, PAGE_BYTES);
      }
    }
    try {
      return injectWithBufferAt(address, number, words, arguments);
    } finally {
      memory.writeLongs(threadId, address, savedWords);
    }
  }

  private long[] injectWithBufferAt(long address, int number, long[] words, long[] arguments)
      throws IOException {
    memory.writeLongs(thread.getThreadId(), address, words);
    injectCall(
        number,
        Arrays.stream(arguments)
            .map(value -> value < BUFFER + PAGE_BYTES ? value - BUFFER + address : value)
            .toArray());
    return memory.readLongs(thread.getThreadId(), address, words.length);
  }

  private long mapDataPage() throws IOException {
    return injectCall(MMAP, 0, PAGE_BYTES, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0);
  }

  /** Returns the kernel's {@code struct sigaction} of each signal that has a handler. */
  List<long[]> readSignalActions() throws IOException {
    ThreadStatus status = TaskAccess.readStatus(thread.getThreadId());
    List<long[]> actions = new ArrayList<>();
    for (long mask = status.getSignalMask("SigCgt"); mask != 0; mask &= mask - 1) {
      int signal = Long.numberOfTrailingZeros(mask) + 1;
      actions.add(injectWithBuffer(RT_SIGACTION, new long[4], signal, 0, BUFFER, Long.BYTES));
    }
    return actions;
  }

  boolean tryMapCodePage(long address) throws IOException {
    int flags = MAP_PRIVATE_ANONYMOUS | MAP_FIXED_NOREPLACE;
    return tryInjectCall(MMAP, address, PAGE_BYTES, PROT_READ_EXEC, flags, -1, 0) == address;
  }

  /** Applies the BPF program {@code code} to all threads of the process {@code pid}. */
  Descriptor installFilter(int pid, long[] code) throws IOException {
    long address = mapDataPage();
    try {
      long codeAddress = address + 2 * Long.BYTES;
      memory.writeLongs(thread.getThreadId(), address, code.length, codeAddress);
      memory.writeLongs(thread.getThreadId(), codeAddress, code);
      long listener = tryInjectCall(SECCOMP, SECCOMP_SET_MODE_FILTER, FILTER_FLAGS, address);
      if (listener == CallResults.EACCES) {
        injectCall(PRCTL, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        listener = tryInjectCall(SECCOMP, SECCOMP_SET_MODE_FILTER, FILTER_FLAGS, address);
      }
      checkResult(SECCOMP, listener);
      try {
        return ForeignFile.duplicateFile(pid, thread.getThreadId(), (int) listener).descriptor();
      } finally {
        injectCall(CLOSE, listener);
      }
    } finally {
      injectCall(MUNMAP, address, PAGE_BYTES);
    }
  }

  @Override
  public void close() throws IOException {
    if (hasInjected) {
      thread.writeRegisters(originalRegisters);
      thread.trapAgain();
    }
  }

  long injectCall(int number, long... arguments) throws IOException {
    return checkResult(number, tryInjectCall(number, arguments));
  }

  /**
   * The kernel aborts the critical section of an rseq when a thread returns to it after a stop. An
   * injected call returns elsewhere, so that the kernel would forget the section instead.
   */
  private Registers abortRestartableSequence(Registers registers) throws IOException {
    int threadId = thread.getThreadId();
    long rseqAddress = thread.readRseqAddress();
    long sectionAddress =
        rseqAddress == 0 ? 0 : memory.readLongs(threadId, rseqAddress + Long.BYTES, 1)[0];
    if (sectionAddress == 0) {
      return registers;
    }
    // The start_ip, post_commit_offset and abort_ip of a struct rseq_cs.
    long[] section = memory.readLongs(threadId, sectionAddress + Long.BYTES, 3);
    return Long.compareUnsigned(registers.getInstructionPointer() - section[0], section[1]) < 0
        ? registers.withInstructionPointer(section[2])
        : registers;
  }

  private long tryInjectCall(int number, long... arguments) throws IOException {
    hasInjected = true;
    return thread.executeCall(
        originalRegisters.withNewCall(number, arguments).withInstructionPointer(callAddress),
        /* interrupts= */ false);
  }

  private static long checkResult(int number, long result) throws IOException {
    if (result < 0) {
      throw new IOException("system call %d fails in it with errno %d".formatted(number, -result));
    }
    return result;
  }
}
