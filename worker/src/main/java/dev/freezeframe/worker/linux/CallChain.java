package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * C library calls for a child process to make before it executes a program.
 *
 * <p>A child of the JVM cannot run Java code, and {@code posix_spawn} has no actions for namespaces
 * or mounts. So each call becomes a context of {@code makecontext(3)} whose successor is the next
 * call, and {@code clone(2)} starts the child in {@code setcontext}. As with {@code posix_spawn},
 * the child shares the parent's memory, including the cloning thread's {@code errno}, and that
 * thread is suspended until the child executes a program or exits. The called functions must
 * therefore be async-signal-safe, and one platform thread must both build and start a chain.
 */
final class CallChain {
  private static final MemorySegment CLONE = Libc.findFunction("clone");
  private static final MemorySegment ERRNO_LOCATION = Libc.findFunction("__errno_location");
  private static final MemorySegment EXIT = Libc.findFunction("_exit");
  private static final MemorySegment GETCONTEXT = Libc.findFunction("getcontext");
  private static final MemorySegment LFIND = Libc.findFunction("lfind");
  private static final MemorySegment MEMCPY = Libc.findFunction("memcpy");
  private static final MemorySegment MEMSET = Libc.findFunction("memset");
  private static final MemorySegment SETCONTEXT = Libc.findFunction("setcontext");
  private static final MemorySegment STRSEP = Libc.findFunction("strsep");

  private static final int CLONE_VM = 0x100;
  private static final int CLONE_VFORK = 0x4000;
  private static final int CLONE_PARENT_SETTID = 0x100000;
  private static final int SIGCHLD = 17;

  /** {@code sizeof(ucontext_t)}, rounded up to the alignment. */
  private static final long CONTEXT_BYTES = SystemCall.isX86() ? 976 : 4560;

  private static final long SUCCESSOR_OFFSET = 8;
  private static final long STACK_ADDRESS_OFFSET = 16;
  private static final long STACK_SIZE_OFFSET = 32;

  /** Far more than the called functions use. */
  private static final long STACK_BYTES = 32 * 1024;

  /** More than {@code makecontext} writes at the top of a stack. */
  private static final long FRAME_BYTES = 64;

  /** The recorded {@code errno} of a call that has not returned. */
  private static final int NOT_RETURNED = -1;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or shared.
  private record Call(MemorySegment function, long[] arguments) {}

  private record Check(String description, MemorySegment errno, boolean returnsOnSuccess) {}

  private final Arena arena;
  private final long errnoAddress = Libc.callFunction(ERRNO_LOCATION);
  private final List<Call> calls = new ArrayList<>();
  private final List<Check> checks = new ArrayList<>();
  private int blockedCallCount;
  private boolean errnoCleared;

  CallChain(Arena arena) {
    if (Thread.currentThread().isVirtual()) {
      throw new IllegalStateException("a virtual thread has no errno of its own");
    }
    this.arena = arena;
  }

  /** Returns the arena for the calls' arguments, which must outlive the child. */
  Arena getArena() {
    return arena;
  }

  /**
   * Makes the child unblock all signals after the calls so far, which must have reset its handlers.
   * A handler would act on the memory of the JVM, as if the JVM had received the signal.
   */
  void unblockSignals() {
    blockedCallCount = calls.size();
  }

  /** Adds a call whose failure is ignored. */
  void addUncheckedCall(MemorySegment function, long... arguments) {
    calls.add(new Call(function, arguments));
    errnoCleared = false;
  }

  /** Adds a call that sets every byte of {@code memory}, which the parent can then read. */
  void addMemoryFill(MemorySegment memory, int value) {
    addUncheckedCall(MEMSET, memory.address(), value, memory.byteSize());
  }

  /**
   * Adds a call after which the child exits if {@code errno} is set.
   *
   * @param description completes "cannot ..." in the error message
   * @param returnsOnSuccess false for {@code execve}
   */
  void addCheckedCall(
      String description, boolean returnsOnSuccess, MemorySegment function, long... arguments) {
    addCheckedCall(description, returnsOnSuccess, /* ignoredErrno= */ 0, function, arguments);
  }

  /** Like the method above, but {@code ignoredErrno} counts as success. */
  void addCheckedCall(
      String description,
      boolean returnsOnSuccess,
      int ignoredErrno,
      MemorySegment function,
      long... arguments) {
    if (!errnoCleared) {
      addUncheckedCall(MEMSET, errnoAddress, 0, Integer.BYTES);
    }
    // The low half of a little-endian size_t.
    MemorySegment errno = arena.allocate(JAVA_LONG);
    errno.set(JAVA_INT, 0, NOT_RETURNED);
    addUncheckedCall(function, arguments);
    addUncheckedCall(MEMCPY, errno.address(), errnoAddress, Integer.BYTES);
    if (ignoredErrno != 0) {
      // This is "if (errno == ignoredErrno) errno = 0": each value is a string of one character,
      // and strsep overwrites the first delimiter with 0.
      addUncheckedCall(
          STRSEP,
          arena.allocateFrom(JAVA_LONG, errno.address()).address(),
          arena.allocateFrom(JAVA_INT, ignoredErrno).address());
    }
    // This is "if (errno != 0) _exit(1)": lfind(key, array, &count, size, compare) calls
    // compare(key, array) unless count is 0.
    addUncheckedCall(LFIND, 1, errno.address(), errno.address(), 0, EXIT.address());
    errnoCleared = ignoredErrno == 0;
    checks.add(new Check(description, errno, returnsOnSuccess));
  }

  /**
   * Adds a call of {@code clone(2)} that runs {@code childChain} and is checked along with it.
   *
   * @param pid receives the child's PID
   */
  void addChildProcess(CallChain childChain, int furtherFlags, MemorySegment pid)
      throws ErrnoException {
    addCheckedCall(
        "create a process",
        /* returnsOnSuccess= */ true,
        CLONE,
        childChain.createCloneArguments(furtherFlags, pid));
    // A failure in the child also sets errno for this call, so the child's checks come first.
    checks.addAll(checks.size() - 1, childChain.checks);
  }

  /**
   * Runs the chain in a new process, and returns when that has executed a program or exited.
   *
   * @param pid receives the child's PID before the child starts
   */
  void runChildProcess(MemorySegment pid) throws ErrnoException {
    long[] arguments = createCloneArguments(0, pid);
    SignalMask threadMask = SignalMask.ASYNCHRONOUS.applyToCurrentThread();
    try {
      if ((int) Libc.callFunction(CLONE, arguments) < 0) {
        throw new ErrnoException("cannot create a process", Libc.getErrno());
      }
    } finally {
      threadMask.applyToCurrentThread();
    }
  }

  private long[] createCloneArguments(int furtherFlags, MemorySegment pid) throws ErrnoException {
    // Without a successor, a context calls exit, which would run the JVM's exit handlers.
    addUncheckedCall(EXIT, 0);
    MemorySegment contexts = Libc.allocateUninitialized(arena, CONTEXT_BYTES * calls.size());
    MemorySegment stack =
        Libc.allocateUninitialized(arena, STACK_BYTES + FRAME_BYTES * calls.size());
    // The others are copies, and getcontext leaves some fields alone.
    contexts.asSlice(0, CONTEXT_BYTES).fill((byte) 0);
    contexts.asSlice(blockedCallCount * CONTEXT_BYTES, CONTEXT_BYTES).fill((byte) 0);
    SignalMask threadMask = SignalMask.ASYNCHRONOUS.applyToCurrentThread();
    try {
      for (int index = 0; index < calls.size(); index++) {
        long offset = index * CONTEXT_BYTES;
        if (index == blockedCallCount) {
          SignalMask.EMPTY.applyToCurrentThread();
        }
        // A context gets the signal mask that this thread has in getcontext.
        if (index != 0 && index != blockedCallCount) {
          MemorySegment.copy(contexts, offset - CONTEXT_BYTES, contexts, offset, CONTEXT_BYTES);
        } else if ((int) Libc.callFunction(GETCONTEXT, contexts.address() + offset) != 0) {
          throw new ErrnoException("getcontext", Libc.getErrno());
        }
        contexts.set(
            JAVA_LONG, offset + SUCCESSOR_OFFSET, contexts.address() + offset + CONTEXT_BYTES);
        contexts.set(JAVA_LONG, offset + STACK_ADDRESS_OFFSET, stack.address());
        // Each call starts higher in the stack, so it overwrites only the frames of earlier calls.
        contexts.set(
            JAVA_LONG, offset + STACK_SIZE_OFFSET, STACK_BYTES + FRAME_BYTES * (index + 1));
        Call call = calls.get(index);
        Libc.makeContext(contexts.address() + offset, call.function(), call.arguments());
      }
    } finally {
      threadMask.applyToCurrentThread();
    }
    return new long[] {
      SETCONTEXT.address(),
      stack.address() + STACK_BYTES,
      CLONE_VM | CLONE_VFORK | CLONE_PARENT_SETTID | SIGCHLD | furtherFlags,
      contexts.address(),
      pid.address()
    };
  }

  /** Throws an exception for the first call that failed or that its process did not complete. */
  void checkResults() throws IOException {
    for (Check check : checks) {
      int errno = check.errno().get(JAVA_INT, 0);
      if (errno > 0) {
        throw new ErrnoException("cannot " + check.description(), errno);
      }
    }
    for (Check check : checks) {
      if (check.returnsOnSuccess() && check.errno().get(JAVA_INT, 0) == NOT_RETURNED) {
        throw new IOException("the process was killed before it could " + check.description());
      }
    }
  }
}
